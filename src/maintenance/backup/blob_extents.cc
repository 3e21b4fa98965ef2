#include "maintenance/backup/blob_extents.h"

#include "blobs/checksums.h"
#include "gc/round/manifest_reader.h"

namespace blobpool::gc {
namespace {

/// Returns false, and changes nothing, unless `next` starts at the end of `extent`.
bool append_extent(BlobExtent& extent, const BlobExtent& next) {
  if (next.blob != extent.blob || next.offset != extent.offset + extent.size) return false;
  extent.crc32c = concatenate_crc32c(extent.crc32c, next.crc32c, next.size);
  extent.size += next.size;
  return true;
}

Result<std::vector<BlobExtent>> list_extents(const ManifestId& id, const Bytes& encoded) {
  ASSIGN_OR_RETURN(const Manifest manifest, decode_manifest(id, encoded));
  std::vector<BlobExtent> extents;
  const auto add_extent = [&](const BlobExtent& extent) {
    if (extents.empty() || !append_extent(extents.back(), extent)) extents.push_back(extent);
  };
  for (const Chunk* chunk : list_distinct_chunks(manifest)) {
    add_extent({chunk->location.blob, chunk->location.offset, chunk->size,
                combine_block_checksums(*chunk)});
  }
  add_extent({id.blob, id.offset, id.length, compute_crc32c(encoded.get_view())});
  return extents;
}

}  // namespace

Task<Status> collect_extents(Job& job, const HeadSet& heads,
                             std::span<const ManifestRecord> manifests,
                             Sorter<BlobExtent>& extents) {
  co_return co_await run_in_parallel(
      job.get_runtime(), manifests.size(), kManifestConcurrency,
      [&](std::size_t index) -> Task<Status> {
        const ManifestId id = manifests[index].get_id();
        const Result<Bytes> encoded = co_await read_encoded_manifest(job, heads, id);
        if (!encoded && is_damage_error(encoded.error())) {
          co_return make_damage_error(id.blob, encoded.error());
        }
        CO_RETURN_IF_ERROR(encoded);
        CO_ASSIGN_OR_RETURN(auto listed,
                            co_await job.offload([&] { return list_extents(id, *encoded); }));
        job.add_progress(1);
        co_return co_await extents.add_records(std::move(listed));
      });
}

std::unexpected<Error> make_damage_error(const BlobKey& blob, const Error& cause) {
  return make_error(
      ErrorCode::corrupt, "key={} is {} in the pool; run `blobpool repair --deep` first",
      make_blob_key(blob), cause.code == ErrorCode::not_found ? "missing" : "damaged");
}

std::optional<std::uint32_t> BlobExtents::combine_checksums() const {
  BlobExtent prefix{blob.key};
  for (const BlobExtent& extent : extents) append_extent(prefix, extent);
  return prefix.size == blob.size ? std::optional(prefix.crc32c) : std::nullopt;
}

bool BlobExtents::is_complete() const {
  std::int64_t referenced_bytes = 0;
  for (const BlobExtent& extent : extents)
    referenced_bytes += std::int64_t{extent.size} * extent.manifest_count;
  return referenced_bytes == blob.count || combine_checksums();
}

Status BlobExtents::verify_content(std::string_view content) const {
  for (const BlobExtent& extent : extents) {
    if (content.size() != blob.size ||
        compute_crc32c(content.substr(extent.offset, extent.size)) != extent.crc32c) {
      return make_error(ErrorCode::corrupt, "checksum mismatch at offset={}", extent.offset);
    }
  }
  return {};
}

}  // namespace blobpool::gc
