#pragma once

#include <optional>
#include <vector>

#include "blobs/blob_context.h"
#include "blobs/cache/cache_files.h"

namespace blobpool {

/// Verified blocks on the local disk, evicted by chunk. It survives restarts, and a failure or
/// stall of the disk only causes misses. It shrinks to keep DiskSpace::reserved_bytes free.
class DiskCache {
 public:
  /// Indexes the existing files in the background.
  explicit DiskCache(BlobContext& context);

  /// Consults only the index. False means that read_blocks() would miss.
  bool may_have_blocks(std::span<const BlockRun> runs);
  /// Returns the concatenated content of `runs`.
  Task<std::optional<Bytes>> read_blocks(std::vector<BlockRun> runs, CacheTag tag,
                                         Duration timeout = kCacheReadTimeout);
  /// Writes verified content in the background, or drops it if the disk is not keeping up.
  void add_blocks(const BlockRun& run, Bytes content, CacheTag tag);

  [[nodiscard]] std::uint64_t get_allocated_bytes() const { return disk_usage_.get_used_units(); }

  Task<> list_tags(CacheTags& tags);
  Task<> evict_tags(const CacheTags& tags);

 private:
  /// One bit for each block of a chunk.
  using BlockMask = std::uint32_t;
  struct Entry {
    BlockMask mask = 0;
    CacheTag tag = 0;
    Semaphore::Permit allocation;
  };

  static BlockMask get_mask(const BlockRun& run);
  Task<> load_index();
  Task<> evict_for_free_space();
  Task<> write_blocks(Chunk chunk, BlockRun run, Bytes content, CacheTag tag,
                      Semaphore::Permit memory);
  void index_file(const CacheFiles::FileUsage& usage, BlockMask mask, std::vector<Hash>& evicted);
  Task<> remove_files(std::vector<Hash> hashes);

  BlobContext& context_;
  DiskQueue& disk_;
  /// Shared with the pending calls.
  std::shared_ptr<const CacheFiles> files_;
  bool is_enabled_;
  bool is_disk_full_ = false;
  /// Counts the bytes of the entries, without a limit.
  Semaphore disk_usage_;
  LruCache<Hash, Entry> index_;
  Future<std::monostate> is_index_loaded_;
  Semaphore write_memory_;
  Semaphore write_slots_;
};

}  // namespace blobpool
