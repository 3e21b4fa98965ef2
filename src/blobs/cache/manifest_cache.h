#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "blobs/blob_context.h"
#include "blobs/cache/block_cache.h"
#include "blobs/cache/manifest_files.h"
#include "blobs/cache/manifest_ranges.h"
#include "blobs/sharing/shared_loader.h"

namespace blobpool {

/// Approximates the bytes of memory that `manifest` occupies.
std::uint64_t estimate_manifest_size(const Manifest& manifest);

/// Loads manifests, with one GET for all concurrent callers, and keeps the recently used ones.
class ManifestCache {
 public:
  using ManifestResult = Result<std::shared_ptr<const Manifest>>;

  ManifestCache(BlobContext& context, BlockCache& blocks, SharedLoader& shared_loader)
      : context_(context),
        blocks_(blocks),
        shared_loader_(shared_loader),
        manifests_(context.budget.manifest_cache) {}

  Task<ManifestResult> load_manifest(ManifestId id);
  /// See BlobStore::prefetch_manifests().
  Task<> prefetch_manifests(std::vector<ManifestId> ids);
  std::shared_ptr<const Manifest> add_manifest(const ManifestId& id, Manifest decoded);
  /// Returns nullptr unless the manifest is in memory or on the disk.
  Task<std::shared_ptr<const Manifest>> load_cached_manifest(ManifestId id);
  /// Returns nullptr unless the manifest is in memory.
  std::shared_ptr<const Manifest> find_manifest(const ManifestId& id);

  ManifestFiles& get_files() { return files_; }

  void list_tags(CacheTags& tags) const;
  void evict_tags(const CacheTags& tags);

 private:
  Task<ManifestResult> download_manifest(ManifestId id);
  Task<Status> read_manifest_files(std::vector<ManifestId> ids);
  Task<Status> download_range(ManifestRange range);
  /// Thread-safe.
  void cache_local_chunks(const Manifest& manifest, const BlobKey& blob, std::uint64_t offset,
                          const Bytes& content);

  BlobContext& context_;
  BlockCache& blocks_;
  ManifestFiles files_{context_, blocks_};
  SharedLoader& shared_loader_;
  LruCache<ManifestId, std::shared_ptr<const Manifest>> manifests_;
  std::map<ManifestId, Future<ManifestResult>> pending_loads_;
  /// The future is set when the prefetch of the manifest has ended, with or without success.
  absl::flat_hash_map<ManifestId, Future<std::monostate>> pending_prefetches_;
  Semaphore prefetch_memory_{context_.runtime, context_.budget.manifest_cache};
};

}  // namespace blobpool
