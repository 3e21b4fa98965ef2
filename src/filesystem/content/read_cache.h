#pragma once

#include <cerrno>
#include <memory>
#include <string>
#include <tuple>

#include "base/lru_cache.h"
#include "filesystem/content/file_content.h"
#include "filesystem/content/outage_monitor.h"

namespace blobpool::filesystem {

/// Waits for a block whose fetch began at the given time. Returns false to abandon the read.
using BlockWaiter = std::function<Task<bool>(Future<Result<ByteChain>>, TimePoint)>;

/// The errno of a read's permanent error. `not_found` means a drop, and all others damage.
inline int get_read_errno(const Error& error) {
  return error.code == ErrorCode::not_found ? ESTALE : EIO;
}

/// Reads stored files, with read-ahead for any number of sequential streams in each.
///
/// It keeps a block only until it has been read once, because the kernel then caches it. Blocks
/// belong to no reader, so those of a stalled one are simply evicted.
class ReadCache {
 public:
  ReadCache(Runtime& runtime, std::uint64_t memory_limit);

  /// Without a `waiter` it waits through outages. Only an abandoned read has a transient error.
  Task<Result<ByteChain>> read_range(std::shared_ptr<const StoredFile> file, ByteRange range,
                                     const BlockWaiter& waiter);
  /// Keeps the bytes of a file that has just been committed or listed.
  void add_file(const StoredFile& file, const ByteChain& content);
  /// Reads a whole file of one block, if that needs no wait.
  std::optional<ByteChain> take_small_file(const StoredFile& file);
  /// Empties the cache whenever an erasure requests it, until the member or the runtime stops.
  Task<> serve_eviction_requests(std::shared_ptr<PartFeed> feed);

 private:
  /// The part's content hash, the file's path, and the block's index.
  using BlockKey = std::tuple<Hash, std::string, std::uint64_t>;
  struct Block {
    Future<Result<ByteChain>> content;
    std::uint64_t unread_size = 0;
    TimePoint created_at;
  };
  using BlockList = std::vector<std::shared_ptr<Block>>;

  static BlockKey make_key(const StoredFile& file, std::uint64_t block_index);
  std::shared_ptr<Block> add_block(const StoredFile& file, std::uint64_t block_index);
  /// Returns the number of blocks to read ahead after this one.
  std::uint64_t record_access(const StoredFile& file, std::uint64_t block_index);
  /// Fetches the absent blocks from `begin` up to the first present one, and at most to `end`.
  BlockList start_fetch(const std::shared_ptr<const StoredFile>& file, std::uint64_t begin,
                        std::uint64_t end);
  void start_read_ahead(const std::shared_ptr<const StoredFile>& file, std::uint64_t begin,
                        std::uint64_t block_count, std::uint64_t blocks_per_fetch);
  void prefetch_columns(const StoredFile& file, std::uint64_t offset);
  bool is_absent(const BlockKey& key);
  bool is_stream_start(const StoredFile& file, std::uint64_t block_index);
  bool has_prefetch_capacity();
  [[nodiscard]] std::uint64_t get_free_prefetch_bytes() const;
  void evict_blocks_before(TimePoint time);
  Task<> evict_old_blocks();
  Task<> fetch_blocks(std::shared_ptr<const StoredFile> file, ByteRange range, BlockList blocks);

  Runtime& runtime_;
  std::uint64_t memory_limit_;
  LruCache<BlockKey, std::shared_ptr<Block>> blocks_;
  /// For each recently read block, how many consecutive blocks were read up to it.
  LruCache<BlockKey, std::uint64_t> run_lengths_;
  TimePoint next_eviction_time_;
};

}  // namespace blobpool::filesystem
