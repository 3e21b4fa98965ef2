#pragma once

#include "gc/index/index_store.h"

namespace blobpool::gc {

/// Reads and verifies all of an index. Two indexes have the same digest if they protect the same
/// blobs for equally long in `generation`, and offer the same chunks.
Task<Result<std::uint64_t>> compute_index_digest(IndexStore& store, const IndexRoot& root,
                                                 Generation generation);

}  // namespace blobpool::gc
