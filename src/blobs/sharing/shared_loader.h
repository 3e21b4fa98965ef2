#pragma once

#include "blobs/blob_context.h"
#include "blobs/cache/block_cache.h"
#include "blobs/cache/disk_cache.h"
#include "blobs/sharing/cache_peers.h"

namespace blobpool {

/// The source behind the member's caches. It loads each block that this member owns once for the
/// whole cache group, however the requests overlap, and gets the other blocks from their owners.
class SharedLoader {
 public:
  SharedLoader(BlobContext& context, BlockCache& blocks, DiskCache& disk);

  /// False if fetch_item() would only read from the store.
  [[nodiscard]] bool may_ask_peers(const BlobKey& blob, CacheTag tag) const;
  /// Returns the verified content of an item that this member's caches lack.
  Task<Result<ByteChain>> fetch_item(CacheItem item);
  /// See BlobStore::serve_item().
  Task<Result<std::optional<ByteChain>>> serve_item(CacheItem item, bool is_cache_only,
                                                    TimePoint deadline);
  /// True if the item's first block is being loaded, or has been recently.
  bool has_load(const CacheItem& item) { return loads_.find_value(make_key(item, 0)) != nullptr; }

  void list_tags(CacheTags& tags) const;
  void evict_tags(const CacheTags& tags);

 private:
  enum class Purpose : std::uint8_t { own_read, peer_read, cache_only_peer_read };
  /// A blob, an offset and a length.
  using BlockKey = std::tuple<BlobKey, std::uint64_t, std::uint64_t>;
  using BlockFuture = Future<Result<Bytes>>;
  struct Load {
    BlockFuture content;
    CacheTag tag = 0;
  };

  static BlockKey make_key(const CacheItem& item, std::uint32_t index);
  std::optional<BlockFuture> find_block(const CacheItem& item, std::uint32_t index);
  bool is_on_disk(const CacheItem& item, std::uint32_t index);
  /// Returns nullopt at `deadline`. The loads continue.
  Task<Result<std::optional<ByteChain>>> load_item(CacheItem item, Purpose purpose,
                                                   TimePoint deadline);
  Result<std::vector<BlockFuture>> start_load(CacheItem item, Purpose purpose);
  Task<> run_load(CacheItem item, Purpose purpose, std::vector<BlockFuture> blocks,
                  Semaphore::Permit memory);
  Task<Result<Bytes>> download_item(CacheItem item, CachePeers::Requester requester);
  Task<Result<Bytes>> read_store(CacheItem item);

  BlobContext& context_;
  BlockCache& blocks_;
  DiskCache& disk_;
  /// Pending and recent loads. The latter cover the time until the disk cache has the blocks.
  LruCache<BlockKey, Load> loads_;
  /// For the pending loads that peers have started.
  Semaphore load_memory_;
  /// Of the last eviction. A peer may evict later, and must not return the bytes meanwhile.
  CacheTags evicted_tags_;
};

}  // namespace blobpool
