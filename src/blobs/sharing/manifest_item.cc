#include "blobs/sharing/manifest_item.h"

#include "base/computation.h"

namespace blobpool {

Task<std::optional<Bytes>> rebuild_manifest_item(Runtime& runtime, BlockCache& blocks,
                                                 ManifestId id,
                                                 std::shared_ptr<const Manifest> manifest) {
  const std::uint64_t offset = CacheItem::describe_manifest(id).get_blob_range().offset;
  std::string content(id.offset - offset, '\0');
  for (const ManifestFile& file : manifest->files) {
    for (const Chunk& chunk : file.chunks) {
      const ChunkLocation& location = chunk.location;
      if (location.blob != id.blob || location.offset < offset ||
          std::uint64_t{location.offset} + chunk.size > id.offset) {
        continue;
      }
      const auto bytes =
          blocks.find_blocks(BlockRun::cover_range(chunk, {0, chunk.size}), id.checksum);
      if (!bytes) co_return std::nullopt;
      content.replace(location.offset - offset, chunk.size, bytes->flatten().get_view());
    }
  }
  const Result<Bytes> encoded = co_await run_computation(
      runtime, id.length, [&] { return reencode_manifest(id, *manifest); }, WorkerPool::background);
  if (!encoded) co_return std::nullopt;
  content.append(encoded->get_view());
  co_return Bytes(std::move(content));
}

}  // namespace blobpool
