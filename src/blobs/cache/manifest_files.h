#pragma once

#include <map>

#include "blobs/blob_context.h"
#include "blobs/cache/block_cache.h"

namespace blobpool {

/// Manifests on the local disk, each with the small files of its part: all that an engine reads
/// when it loads the part. They have their own capacity, because written data passes through the
/// DiskCache in seconds. A read is verified, so any failure is a cache miss.
class ManifestFiles {
 public:
  /// Indexes the existing files in the background.
  ManifestFiles(BlobContext& context, BlockCache& blocks);

  /// Of one call of read_manifests(), which must end within kCacheReadTimeout.
  static constexpr std::size_t kMaxReadCount = 32;

  [[nodiscard]] bool may_have_manifest(const ManifestId& id);
  /// Also adds the parts' small files to the BlockCache.
  Task<std::vector<std::optional<Manifest>>> read_manifests(std::vector<ManifestId> ids);
  /// Writes the manifest in the background, with the small files that the BlockCache has.
  void add_manifest(const ManifestId& id, const Manifest& manifest);
  /// The two steps of add_manifest(). The first is thread-safe.
  [[nodiscard]] std::string encode_file(const Bytes& encoded, const Manifest& manifest) const;
  void add_file(CacheTag tag, std::string content);
  /// Waits briefly while so many files are queued that further ones would soon be dropped.
  Task<> wait_for_writes();
  void remove_manifest(CacheTag tag);

  Task<> list_tags(CacheTags& tags);
  Task<> evict_tags(const CacheTags& tags);

 private:
  Task<> load_index(Semaphore::Permit lock);
  [[nodiscard]] std::uint64_t get_queue_capacity() const;
  [[nodiscard]] bool can_add_file(CacheTag tag);
  /// Returns nullopt if `content` is damaged. Thread-safe.
  [[nodiscard]] std::optional<Manifest> decode_file(const ManifestId& id,
                                                    const Bytes& content) const;
  void index_file(CacheTag tag, std::uint64_t size);
  /// An empty `content` removes the file.
  void queue_change(CacheTag tag, std::string content);
  Task<> apply_changes();

  BlobContext& context_;
  BlockCache& blocks_;
  DiskQueue& disk_;
  std::filesystem::path directory_;
  /// Zero if there is no disk.
  std::uint64_t capacity_;
  LruCache<CacheTag, CacheTag> index_{std::numeric_limits<std::uint64_t>::max()};
  bool is_index_loaded_ = false;
  std::map<CacheTag, std::string> queued_changes_;
  std::uint64_t queued_bytes_ = 0;
  /// wait_for_writes() has timed out since the queue was last emptied.
  bool is_queue_stalled_ = false;
  Condition queue_emptied_{context_.runtime};
  /// Bounds the time that a read of several files spends in the disk's queue.
  Semaphore batch_slots_{context_.runtime, 4};
  /// Held while a call lists or changes the directory.
  Semaphore lock_{context_.runtime, 1};
};

}  // namespace blobpool
