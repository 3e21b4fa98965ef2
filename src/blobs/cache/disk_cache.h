#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "blobs/blob_context.h"
#include "blobs/cache/cache_entries.h"
#include "blobs/cache/cache_files.h"
#include "blobs/cache/written_parts.h"

namespace blobpool {

/// Verified blocks on the local disk, evicted by chunk. It survives restarts, and a failure or
/// stall of the disk only causes misses. It shrinks to keep DiskSpace::reserved_bytes free.
class DiskCache {
 public:
  /// Indexes the existing files in the background.
  explicit DiskCache(BlobContext& context);

  /// Consults only the index. False means that read_blocks() would miss.
  bool may_have_blocks(std::span<const BlockRun> runs) const;
  /// Returns the concatenated content of `runs`.
  Task<std::optional<Bytes>> read_blocks(std::vector<BlockRun> runs, CacheTag tag,
                                         Duration timeout = kCacheReadTimeout);
  /// Writes verified content in the background. Returns false if the disk is not keeping up.
  bool add_blocks(const BlockRun& run, Bytes content, CacheTag tag);
  /// As add_blocks(), but it waits for a busy disk, so that a scan does not outrun the cache. It
  /// does not wait for a disk that has proved too slow. The caller's memory accounts for `content`.
  /// The chunk of `run` is an element of `file_chunks`.
  Task<> add_loaded_blocks(BlockRun run, Bytes content, CacheTag tag,
                           std::span<const Chunk> file_chunks);

  /// A local file that is the concatenation of `chunks`.
  struct WrittenFile {
    std::shared_ptr<const LocalFile> file;
    std::vector<Chunk> chunks;
  };
  /// Turns `files` into cache files, without copying them. It does not wait for a slow disk.
  Task<> adopt_files(std::vector<WrittenFile> files, CacheTag tag);
  /// Gives a cached chunk the tag of a new part that shares it.
  void set_tag(const Hash& hash, CacheTag tag) { entries_.set_tag(hash, tag); }
  WrittenParts& get_written_parts() { return written_parts_; }

  [[nodiscard]] std::uint64_t get_allocated_bytes() const { return entries_.get_allocated_bytes(); }

  Task<> list_tags(CacheTags& tags);
  Task<> evict_tags(const CacheTags& tags);

 private:
  using Segment = CacheEntries::Segment;
  struct FileState {
    std::uint64_t chunk_count = 0;
  };
  struct Removal {
    CacheRecord record;
    bool is_last_chunk = false;
  };
  struct Write {
    std::vector<CacheRecord> records;
    /// Runs on the disk, before the entries of `records` are added to `segment`.
    std::function<std::error_code()> function;
    Segment segment = Segment::probationary;
    Semaphore::Permit memory;
  };

  Task<> load_index();
  Task<> evict_for_free_space();
  Task<> evict_unused_parts();
  void insert_entry(CacheRecord record, Segment segment);
  void evict_entry(Hash hash);
  void shrink_to(std::uint64_t max_cost);
  [[nodiscard]] bool is_writable() const;
  std::optional<Semaphore::Permit> reserve_write_memory(std::uint64_t byte_count);
  [[nodiscard]] Write prepare_write(const BlockRun& run, Bytes content, CacheTag tag,
                                    std::span<const Chunk> file_chunks,
                                    Semaphore::Permit memory) const;
  Task<> queue_write(Write write);
  Task<> run_write(Write write, Semaphore::Permit slot);
  /// Frees the space of the evicted entries.
  Task<> apply_removals();
  Task<> compact_index();

  BlobContext& context_;
  DiskQueue& disk_;
  /// Shared with the pending calls.
  std::shared_ptr<const CacheFiles> files_;
  bool is_enabled_;
  bool is_disk_full_ = false;
  /// From the timeout of a scan's write until no write is queued.
  bool is_disk_slow_ = false;
  TimePoint start_time_ = context_.runtime.get_time();
  CacheEntries entries_;
  absl::flat_hash_map<CacheFileId, FileState> file_states_;
  std::vector<Removal> removals_;
  WrittenParts written_parts_;
  std::uint64_t appended_record_count_ = 0;
  Future<std::monostate> is_index_loaded_;
  Semaphore write_memory_;
  Semaphore write_slots_;
};

}  // namespace blobpool
