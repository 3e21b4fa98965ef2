#include "blobs/cache/manifest_cache.h"

#include <absl/cleanup/cleanup.h>

namespace blobpool {
namespace {

// The allocator's overhead for a vector or a string, or a cache entry's own size.
constexpr std::uint64_t kAllocationOverhead = 32;
constexpr std::uint64_t kEntryOverhead = 256;

}  // namespace

std::uint64_t estimate_manifest_size(const Manifest& manifest) {
  std::uint64_t size = kEntryOverhead;
  for (const ManifestFile& file : manifest.files) {
    size += sizeof(file) + file.path.size() + kAllocationOverhead;
    for (const Chunk& chunk : file.chunks) {
      size += sizeof(chunk) + std::span(chunk.block_checksums).size_bytes() + kAllocationOverhead;
    }
  }
  return size;
}

Task<ManifestCache::ManifestResult> ManifestCache::load_manifest(ManifestId id) {
  if (const auto* manifest = manifests_.find_value(id)) co_return *manifest;
  const auto [entry, is_first_caller] = pending_loads_.try_emplace(id, context_.runtime);
  const Future<ManifestResult> load = entry->second;
  if (is_first_caller) {
    const absl::Cleanup end_load = [&] { pending_loads_.erase(id); };
    if (const auto manifest = co_await load_cached_manifest(id)) {
      load.set_value(manifest);
    } else {
      load.set_value(co_await download_manifest(id));
    }
  }
  co_await load.wait();
  co_return load.get_value();
}

Task<std::shared_ptr<const Manifest>> ManifestCache::load_cached_manifest(ManifestId id) {
  if (auto manifest = find_manifest(id)) co_return manifest;
  std::optional<Manifest> stored = co_await files_.read_manifest(id);
  co_return stored ? add_manifest(id, *std::move(stored)) : nullptr;
}

std::shared_ptr<const Manifest> ManifestCache::add_manifest(const ManifestId& id,
                                                            Manifest decoded) {
  auto manifest = std::make_shared<const Manifest>(std::move(decoded));
  manifests_.insert_value(id, manifest, estimate_manifest_size(*manifest));
  return manifest;
}

Task<ManifestCache::ManifestResult> ManifestCache::download_manifest(ManifestId id) {
  const CacheItem item = CacheItem::describe_manifest(id);
  CO_ASSIGN_OR_RETURN(const ByteChain chain, co_await shared_loader_.fetch_item(item));
  const Bytes content = chain.flatten();
  const std::uint64_t offset = item.get_blob_range().offset;
  CO_ASSIGN_OR_RETURN(Manifest decoded, co_await context_.run_computation(id.length, [&] {
    return decode_manifest(id, content.get_slice(id.offset - offset));
  }));
  std::shared_ptr<const Manifest> manifest = add_manifest(id, std::move(decoded));
  if (offset < id.offset) cache_local_chunks(*manifest, id.blob, offset, content);
  co_return manifest;
}

void ManifestCache::cache_local_chunks(const Manifest& manifest, const BlobKey& blob,
                                       std::uint64_t offset, const Bytes& content) {
  for (const ManifestFile& file : manifest.files) {
    for (const Chunk& chunk : file.chunks) {
      const ChunkLocation& location = chunk.location;
      if (location.blob != blob || location.offset < offset ||
          location.offset + chunk.size > offset + content.size()) {
        continue;
      }
      const BlockRun run = BlockRun::cover_range(chunk, {0, chunk.size});
      const Bytes bytes = content.get_slice(location.offset - offset, chunk.size);
      if (run.verify_content(bytes.get_view())) blocks_.add_blocks(run, bytes, manifest.checksum);
    }
  }
}

std::shared_ptr<const Manifest> ManifestCache::find_manifest(const ManifestId& id) {
  const auto* manifest = manifests_.find_value(id);
  return manifest != nullptr ? *manifest : nullptr;
}

void ManifestCache::list_tags(CacheTags& tags) const {
  manifests_.visit_values([&](const auto& manifest) { tags.insert(manifest->checksum); });
}

void ManifestCache::evict_tags(const CacheTags& tags) {
  manifests_.erase_matching(
      [&](const ManifestId& id, const auto&) { return tags.contains(id.checksum); });
}

}  // namespace blobpool
