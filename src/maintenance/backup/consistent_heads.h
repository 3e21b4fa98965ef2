#pragma once

#include "gc/round/head_set.h"

namespace blobpool::gc {

/// Returns heads with every acknowledged transaction, none of which has relinked a transaction that
/// the returned head of its source lacks. Fails with `corrupt` if one is damaged.
Task<Result<HeadSet>> read_consistent_heads(Job& job, const PoolState& state);

}  // namespace blobpool::gc
