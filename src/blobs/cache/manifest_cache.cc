#include "blobs/cache/manifest_cache.h"

#include <absl/cleanup/cleanup.h>

namespace blobpool {
namespace {

// The allocator's overhead for a vector or a string, or a cache entry's own size.
constexpr std::uint64_t kAllocationOverhead = 32;
constexpr std::uint64_t kEntryOverhead = 256;
// Of all prefetches, and of one. 160 GETs are 5,000 a second, which one prefix of a bucket serves.
constexpr std::uint64_t kMaxPrefetchRequestCount = 256;
constexpr std::size_t kMaxConcurrentBatchCount = 160;
// After this, a load makes its own request, which a peer may answer while the store fails.
constexpr Duration kMaxPrefetchWaitTime = 2s;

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
  if (const auto prefetch = pending_prefetches_.find(id); prefetch != pending_prefetches_.end())
    co_await auto(prefetch->second).wait(context_.runtime.get_time() + kMaxPrefetchWaitTime);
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
  if (!files_.may_have_manifest(id)) co_return nullptr;
  auto stored = co_await files_.read_manifests({id});
  co_return stored.front() ? add_manifest(id, *std::move(stored.front())) : nullptr;
}

Task<> ManifestCache::prefetch_manifests(std::vector<ManifestId> ids) {
  std::erase_if(ids, [this](const ManifestId& id) {
    const std::shared_ptr<const Manifest> manifest = find_manifest(id);
    if (manifest) files_.add_manifest(id, *manifest);
    return manifest || pending_loads_.contains(id) || pending_prefetches_.contains(id);
  });
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  const auto stored = std::ranges::stable_partition(
      ids, [this](const ManifestId& id) { return !files_.may_have_manifest(id); });
  // A batch with an empty range is on the disk.
  std::vector<ManifestRange> batches = coalesce_manifests({ids.begin(), stored.begin()});
  for (const auto& batch : stored | std::views::chunk(ManifestFiles::kMaxReadCount))
    batches.push_back({.ids = {std::from_range, batch}});

  // A single manifest takes load_manifest(), which asks the cache group.
  std::vector<std::optional<Future<std::monostate>>> futures(batches.size());
  for (auto&& [batch, future] : std::views::zip(batches, futures)) {
    if (batch.ids.size() == 1) continue;
    future.emplace(context_.runtime);
    for (const ManifestId& id : batch.ids) pending_prefetches_.emplace(id, *future);
  }
  const auto end_batch = [&](std::size_t index) {
    if (!futures[index]) return;
    for (const ManifestId& id : batches[index].ids) pending_prefetches_.erase(id);
    std::exchange(futures[index], std::nullopt)->set_value({});
  };
  const absl::Cleanup end_batches = [&] {
    for (std::size_t index = 0; index < batches.size(); ++index) end_batch(index);
  };
  const auto load_batch = [&](std::size_t index) -> Task<Status> {
    const ManifestRange& batch = batches[index];
    const auto memory = co_await prefetch_memory_.acquire(
        std::max(batch.range.length, context_.budget.manifest_cache / kMaxPrefetchRequestCount));
    Status status;
    if (!futures[index]) {
      status = (co_await load_manifest(batch.ids.front())).transform([&](const auto& manifest) {
        files_.add_manifest(batch.ids.front(), *manifest);
      });
    } else if (batch.range.length == 0) {
      status = co_await read_manifest_files(batch.ids);
    } else {
      status = co_await download_range(batch);
    }
    end_batch(index);
    co_await files_.wait_for_writes();
    co_return status || status.error().is_transient() ? status : Status();
  };
  std::ignore = co_await run_in_parallel(context_.runtime, batches.size(), kMaxConcurrentBatchCount,
                                         load_batch);
}

Task<Status> ManifestCache::read_manifest_files(std::vector<ManifestId> ids) {
  auto manifests = co_await files_.read_manifests(ids);
  for (auto&& [id, manifest] : std::views::zip(ids, manifests)) {
    if (manifest) add_manifest(id, *std::move(manifest));
  }
  co_return Status();
}

Task<Status> ManifestCache::download_range(ManifestRange range) {
  // Each has the content of its file on the disk.
  using ManifestList = std::vector<std::pair<Manifest, std::string>>;
  const auto decode_range = [&](const Bytes& content) -> Result<ManifestList> {
    ManifestList manifests;
    for (const ManifestId& id : range.ids) {
      const Bytes encoded = content.get_slice(id.offset - range.range.offset, id.length);
      ASSIGN_OR_RETURN(Manifest manifest, decode_manifest(id, encoded));
      cache_local_chunks(manifest, id.blob, range.range.offset, content);
      std::string file = files_.encode_file(encoded, manifest);
      manifests.emplace_back(std::move(manifest), std::move(file));
    }
    return manifests;
  };
  const auto decode = [&](Bytes content) -> Task<Result<ManifestList>> {
    co_return co_await context_.run_computation(content.size(),
                                                [&] { return decode_range(content); });
  };
  CO_ASSIGN_OR_RETURN(ManifestList manifests, co_await context_.read_blob_range(
                                                  range.ids.front().blob, range.range, decode));
  for (auto&& [id, manifest] : std::views::zip(range.ids, manifests)) {
    add_manifest(id, std::move(manifest.first));
    files_.add_file(id.checksum, std::move(manifest.second));
  }
  co_return Status();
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
