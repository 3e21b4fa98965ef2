#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "gc/index/shard_io.h"

namespace blobpool::gc {

/// Visits each page of the keys that start with `prefix`, from `start_after` until a key that is
/// not less than a non-empty `end`.
Task<Status> list_objects(Job& job, std::string prefix, std::string start_after, std::string end,
                          std::function<Task<Status>(std::vector<ListedObject>)> visit);

struct ListedBlob {
  BlobKey key;
  std::uint64_t size = 0;
  /// Its index among the known blobs, if it is one of them.
  std::optional<std::size_t> known_index;
};

/// Lists the blobs in `range`, in parallel, and visits the pages in no particular order. `known` is
/// sorted, and divides the work. A small range takes fewer requests as one sequential listing of
/// all blobs. The store may omit keys; keys that are not the pool's are left out.
Task<Status> list_blobs(Job& job, KeyRange range, std::span<const BlobRecord> known, bool is_small,
                        std::function<Task<Status>(std::vector<ListedBlob>)> visit);

}  // namespace blobpool::gc
