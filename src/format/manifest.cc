#include "format/manifest.h"

#include <algorithm>
#include <bit>
#include <boost/endian/buffers.hpp>
#include <map>

#include "base/errors.h"
#include "base/hashing.h"
#include "format/envelope.h"
#include "format/manifest.pb.h"

namespace blobpool {
namespace {

// A read fetches whole blocks, and a manifest holds 4 bytes per block. With these values a 4 MiB
// chunk has 256 KiB blocks: 3 ms of transfer time each, and 16 KiB of checksums per GiB.
constexpr std::uint32_t kMinBlockSize = 64 * kKiB;
constexpr std::uint32_t kMaxBlockCount = 16;
// Smaller manifests have too few paths to gain from compression.
constexpr std::size_t kMinCompressedFileCount = 32;

/// Converts chunks to messages, and lists each blob once.
class ChunkEncoder {
 public:
  explicit ChunkEncoder(manifest_proto::Manifest& manifest) : manifest_(manifest) {}

  void encode_chunk(const Chunk& chunk, manifest_proto::Chunk& message) {
    message.set_hash(chunk.hash.get_view());
    message.set_size(chunk.size);
    message.set_offset(chunk.location.offset);
    message.mutable_block_checksums()->Assign(chunk.block_checksums.begin(),
                                              chunk.block_checksums.end());
    if (chunk.location.blob == BlobKey()) {
      manifest_.set_local_data_size(
          std::max(manifest_.local_data_size(), chunk.location.offset + chunk.size));
    } else {
      message.set_blob_number(get_blob_number(chunk.location));
    }
  }

 private:
  std::uint32_t get_blob_number(const ChunkLocation& location) {
    const auto [entry, is_new] = blob_numbers_.emplace(location.blob, blob_numbers_.size() + 1);
    if (is_new) {
      manifest_proto::Blob& blob = *manifest_.add_blobs();
      blob.set_generation(location.blob.generation);
      blob.set_hash(location.blob.hash.get_view());
      blob.set_size(location.blob_size);
    }
    return entry->second;
  }

  manifest_proto::Manifest& manifest_;
  std::map<BlobKey, std::uint32_t> blob_numbers_;
};

Result<Hash> decode_hash(std::string_view binary) {
  if (const std::optional<Hash> hash = Hash::parse_binary(binary)) return *hash;
  return make_error(ErrorCode::corrupt, "the manifest has a hash of {} bytes", binary.size());
}

/// Returns, by blob number, the location from which chunk offsets count.
Result<std::vector<ChunkLocation>> decode_base_locations(const ManifestId& id,
                                                         const manifest_proto::Manifest& message) {
  if (message.local_data_size() > id.offset) {
    return make_error(ErrorCode::corrupt, "local_data_size={} exceeds the manifest's offset={}",
                      message.local_data_size(), id.offset);
  }
  std::vector<ChunkLocation> bases{{id.blob, id.offset - message.local_data_size(), id.blob_size}};
  for (const manifest_proto::Blob& blob : message.blobs()) {
    ASSIGN_OR_RETURN(const Hash hash, decode_hash(blob.hash()));
    bases.push_back({.blob = {blob.generation(), hash}, .offset = 0, .blob_size = blob.size()});
  }
  return bases;
}

Result<Chunk> decode_chunk(const manifest_proto::Chunk& message,
                           const std::vector<ChunkLocation>& bases) {
  if (message.blob_number() >= bases.size()) {
    return make_error(ErrorCode::corrupt, "the manifest has no blob_number={}",
                      message.blob_number());
  }
  ChunkLocation location = bases[message.blob_number()];
  const std::uint64_t end = std::uint64_t{location.offset} + message.offset() + message.size();
  if (message.size() == 0 || end > location.blob_size) {
    return make_error(ErrorCode::corrupt, "invalid chunk: offset={}, size={}, blob_size={}",
                      message.offset(), message.size(), location.blob_size);
  }
  location.offset += message.offset();
  ASSIGN_OR_RETURN(const Hash hash, decode_hash(message.hash()));
  const auto& checksums = message.block_checksums();
  return Chunk{hash, message.size(), location, {checksums.begin(), checksums.end()}};
}

void hash_integer(Hasher& hasher, std::uint64_t value) {
  const boost::endian::little_uint64_buf_t buffer(value);
  hasher.update(std::string_view(reinterpret_cast<const char*>(buffer.data()), sizeof(buffer)));
}

}  // namespace

const ManifestFile* Manifest::find_file(std::string_view path) const {
  const auto file = std::ranges::lower_bound(files, path, {}, &ManifestFile::path);
  return file != files.end() && file->path == path ? &*file : nullptr;
}

std::uint32_t get_block_size(std::uint32_t chunk_size) {
  return std::max(kMinBlockSize, std::bit_ceil((chunk_size - 1) / kMaxBlockCount + 1));
}

std::uint32_t get_block_count(std::uint32_t chunk_size) {
  return (chunk_size - 1) / get_block_size(chunk_size) + 1;
}

Hash compute_content_hash(const Manifest& manifest) {
  Hasher hasher;
  for (const ManifestFile& file : manifest.files) {
    hash_integer(hasher, file.path.size());
    hasher.update(file.path);
    hash_integer(hasher, file.chunks.size());
    for (const Chunk& chunk : file.chunks) hasher.update(chunk.hash.get_view());
  }
  return hasher.finish();
}

std::vector<const Chunk*> list_distinct_chunks(const Manifest& manifest) {
  std::vector<const Chunk*> chunks;
  for (const ManifestFile& file : manifest.files) {
    for (const Chunk& chunk : file.chunks) chunks.push_back(&chunk);
  }
  const auto get_position = [](const Chunk* chunk) {
    return std::tie(chunk->location.blob, chunk->location.offset);
  };
  std::ranges::sort(chunks, {}, get_position);
  chunks.erase(std::ranges::unique(chunks, {}, get_position).begin(), chunks.end());
  return chunks;
}

std::uint32_t compute_self_contained_size(const ManifestId& id, const Manifest& manifest) {
  std::uint32_t size = id.length;
  for (const Chunk* chunk : list_distinct_chunks(manifest)) {
    if (chunk->location.blob != id.blob) return 0;
    size += chunk->size;
  }
  return size;
}

Bytes encode_manifest(const Manifest& manifest) {
  manifest_proto::Manifest message;
  ChunkEncoder encoder(message);
  for (const ManifestFile& file : manifest.files) {
    manifest_proto::File& file_message = *message.add_files();
    file_message.set_path(file.path);
    for (const Chunk& chunk : file.chunks) encoder.encode_chunk(chunk, *file_message.add_chunks());
  }
  const bool is_compressed = manifest.files.size() >= kMinCompressedFileCount;
  return seal_envelope(ObjectType::manifest, message,
                       is_compressed ? Compression::zstd : Compression::none);
}

Result<Bytes> reencode_manifest(const ManifestId& id, Manifest manifest) {
  std::vector<ChunkLocation*> local_chunks;
  std::uint32_t first_offset = id.offset;
  for (ManifestFile& file : manifest.files) {
    for (Chunk& chunk : file.chunks) {
      if (chunk.location.blob != id.blob) continue;
      local_chunks.push_back(&chunk.location);
      first_offset = std::min(first_offset, chunk.location.offset);
    }
  }
  for (ChunkLocation* location : local_chunks)
    *location = {.offset = location->offset - first_offset};
  Bytes encoded = encode_manifest(manifest);
  RETURN_IF_ERROR(verify_manifest(id, encoded));
  return encoded;
}

Status verify_manifest(const ManifestId& id, const Bytes& encoded) {
  if (encoded.size() == id.length && compute_checksum(encoded.get_view()) == id.checksum) return {};
  return make_error(ErrorCode::corrupt, "checksum mismatch in the manifest at offset={}",
                    id.offset);
}

Result<Manifest> decode_manifest(const ManifestId& id, const Bytes& encoded) {
  RETURN_IF_ERROR(verify_manifest(id, encoded));
  manifest_proto::Manifest message;
  RETURN_IF_ERROR(open_envelope(ObjectType::manifest, encoded, message));
  ASSIGN_OR_RETURN(const std::vector<ChunkLocation> bases, decode_base_locations(id, message));
  Manifest manifest{.checksum = id.checksum};
  manifest.files.reserve(message.files().size());
  for (const manifest_proto::File& file_message : message.files()) {
    ManifestFile& file = manifest.files.emplace_back(file_message.path());
    file.chunks.reserve(file_message.chunks().size());
    for (const manifest_proto::Chunk& chunk_message : file_message.chunks()) {
      ASSIGN_OR_RETURN(Chunk chunk, decode_chunk(chunk_message, bases));
      file.size += chunk.size;
      file.chunks.push_back(std::move(chunk));
    }
  }
  return manifest;
}

}  // namespace blobpool
