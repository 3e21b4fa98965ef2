#pragma once

#include <vector>

#include "gc/index/index_store.h"

// The policy of repacking. A blob is given up if the pool has too much dead space and the blob is
// among the sparsest, or if it has held unreferenced bytes for the erasure delay. That depends only
// on pool/state, so all members that share a blob select it together.

namespace blobpool::gc {

struct SparseBlobs {
  /// Sorted.
  std::vector<BlobKey> keys;
  /// True if a manifest that lies in another blob uses one of them.
  bool has_outside_users = false;

  [[nodiscard]] bool contains(const BlobKey& key) const {
    return std::ranges::binary_search(keys, key);
  }
};

bool is_repacking_due(const proto::CollectorState& state, const CollectorTuning& tuning);

/// For the dead space it reads one window of shards, which differs from one generation to the next
/// if the index has more.
Task<Result<SparseBlobs>> select_sparse_blobs(IndexStore& store, proto::CollectorState state);

/// Returns, in sorted order, the records of `shards` for which `predicate` holds. It reads one
/// window of shards at a time, and calls `predicate` on a worker thread.
Task<Result<std::vector<BlobRecord>>> filter_blobs(
    IndexStore& store, std::vector<IndexShard> shards,
    std::function<bool(const BlobRecord&)> predicate);

}  // namespace blobpool::gc
