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

  /// Also adds the part's small files to the BlockCache.
  Task<std::optional<Manifest>> read_manifest(ManifestId id);
  /// Writes the manifest in the background, with the small files that the BlockCache has.
  void add_manifest(const ManifestId& id, const Manifest& manifest);
  void remove_manifest(CacheTag tag);

  Task<> list_tags(CacheTags& tags);
  Task<> evict_tags(const CacheTags& tags);

 private:
  Task<> load_index(Semaphore::Permit lock);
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
  /// Held while a call lists or changes the directory.
  Semaphore lock_{context_.runtime, 1};
};

}  // namespace blobpool
