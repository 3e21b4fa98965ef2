#pragma once

#include <vector>

#include "format/index.h"
#include "gc/job.h"

// The policy of repacking: when the pool has too much dead space, and which blobs to give up. It
// depends only on the published index, so all members that share a blob select it together.

namespace blobpool::gc {

bool exceeds_dead_space_limit(const proto::PublishedIndex& index);
/// True if blobs with these totals have enough dead space to be selected.
bool is_worth_repacking(std::uint64_t dead_space, std::uint64_t referenced_bytes);

/// Returns, in sorted order, the blobs that free the most space per copied byte. It reads one
/// window of shards, which differs from one generation to the next if the index has more.
Task<Result<std::vector<BlobKey>>> select_sparse_blobs(Job& job, proto::PublishedIndex index);

}  // namespace blobpool::gc
