#pragma once

#include "gc/round/head_set.h"

namespace blobpool::gc {

struct ConsistentHeads {
  HeadSet heads;
  /// No table has lost a writer, or begun or ended a move, between the read of `heads` and this.
  CatalogClient::CatalogPointer catalog;
};

/// Returns heads with every acknowledged transaction. None has relinked a transaction that the head
/// of its source lacks, or has dropped content whose move to another member the heads lack. Adds
/// the members that register meanwhile to `state`. Fails with `corrupt` if a head is damaged.
Task<Result<ConsistentHeads>> read_consistent_heads(Job& job, PoolState& state);

}  // namespace blobpool::gc
