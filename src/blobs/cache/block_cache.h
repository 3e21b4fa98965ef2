#pragma once

#include <mutex>
#include <optional>
#include <utility>

#include "base/lru_cache.h"
#include "blobs/cache/cache_tag.h"
#include "blobs/checksums.h"

namespace blobpool {

/// Verified blocks in memory. The key is the chunk's hash, so an entry never becomes stale.
/// Thread-safe.
class BlockCache {
 public:
  explicit BlockCache(std::uint64_t capacity) : blocks_(capacity) {}

  /// Returns nullopt unless every block of `run` is cached.
  std::optional<ByteChain> find_blocks(const BlockRun& run, CacheTag tag);
  /// Copies `content`, which the caller has verified.
  void add_blocks(const BlockRun& run, const Bytes& content, CacheTag tag);

  void list_tags(CacheTags& tags) const;
  void evict_tags(const CacheTags& tags);

 private:
  struct Block {
    Bytes content;
    CacheTag tag = 0;
  };

  mutable std::mutex mutex_;
  LruCache<std::pair<Hash, std::uint32_t>, Block> blocks_;
};

}  // namespace blobpool
