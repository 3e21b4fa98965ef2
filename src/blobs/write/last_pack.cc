#include "blobs/write/last_pack.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <ranges>

#include "base/hashing.h"
#include "blobs/checksums.h"
#include "blobs/write/chunk_buffer.h"

namespace blobpool {

void LastPack::append_manifest() {
  const Bytes encoded = encode_manifest(manifest);
  manifest_length = static_cast<std::uint32_t>(encoded.size());
  manifest.checksum = compute_checksum(encoded.get_view());
  pack.append_pack(
      {encoded, {compute_hash(encoded.get_view())}, compute_crc32c(encoded.get_view())});
}

ManifestId LastPack::resolve_locations(const ChunkLocation& pack_location,
                                       std::uint32_t pack_size) {
  const auto& [blob, offset, blob_size] = pack_location;
  for (ManifestFile& file : manifest.files) {
    for (Chunk& chunk : file.chunks) {
      if (chunk.location.blob == BlobKey()) {
        chunk.location = {blob, offset + chunk.location.offset, blob_size};
      }
    }
  }
  ManifestId id{blob, offset + pack_size - manifest_length, manifest_length, blob_size,
                manifest.checksum};
  id.self_contained_size = compute_self_contained_size(id, manifest);
  return id;
}

Result<LastPack> pack_whole_part(std::span<const BufferedFile> files) {
  // The value is the index of the file's chunk, if it has one.
  absl::btree_map<std::string_view, std::optional<std::size_t>> chunk_indexes;
  std::vector<ByteChain> contents;
  contents.reserve(files.size());
  for (const auto& [path, content] : files) {
    RETURN_IF_ERROR(check_path_is_free(chunk_indexes, path));
    chunk_indexes[path] = content.empty() ? std::nullopt : std::optional(contents.size());
    if (!content.empty()) contents.push_back(content);
  }

  LastPack result;
  Pack& pack = result.pack;
  pack.entry_hashes.reserve(contents.size() + 1);
  std::vector<Chunk> chunks = digest_chunks(contents);
  absl::flat_hash_map<Hash, std::uint32_t> offsets(chunks.size());
  ChunkBuffer buffer;
  for (auto&& [chunk, content] : std::views::zip(chunks, contents)) {
    const auto [entry, is_first_copy] = offsets.emplace(chunk.hash, buffer.get_size());
    chunk.location.offset = entry->second;
    if (!is_first_copy) continue;
    for (const Bytes& segment : content.get_segments()) buffer.append_bytes(segment);
    pack.entry_hashes.push_back(chunk.hash);
    pack.crc32c = concatenate_crc32c(pack.crc32c, combine_block_checksums(chunk), chunk.size);
  }
  pack.content = buffer.take_content();

  result.manifest.files.reserve(files.size());
  for (const auto& [path, index] : chunk_indexes) {
    ManifestFile& file = result.manifest.files.emplace_back(std::string(path));
    if (index) file.size = file.chunks.emplace_back(std::move(chunks[*index])).size;
  }
  result.append_manifest();
  return result;
}

}  // namespace blobpool
