#pragma once

#include <map>
#include <memory>
#include <vector>

#include <absl/functional/function_ref.h>

#include "blobpool/hash.h"
#include "blobs/cache/cache_tag.h"

namespace blobpool {

/// Tracks the refs and handles of the parts whose written files are in the disk cache. A merge's
/// sources are its most recently used entries, but are never read again.
class WrittenParts {
 public:
  void add_chunk(CacheTag tag, const Hash& hash) { parts_[tag].chunk_hashes.push_back(hash); }
  /// Both ignore a `tag` without chunks.
  void record_ref(CacheTag tag);
  void record_drop(CacheTag tag, std::weak_ptr<const void> handle);

  /// Returns the cached chunks of the parts whose refs are dropped and whose handles have expired.
  std::vector<Hash> take_unused_chunks(absl::FunctionRef<bool(CacheTag, const Hash&)> is_cached);

 private:
  struct Part {
    std::vector<Hash> chunk_hashes;
    std::size_t added_ref_count = 0;
    /// One for each dropped ref.
    std::vector<std::weak_ptr<const void>> handles;
  };

  std::map<CacheTag, Part> parts_;
};

}  // namespace blobpool
