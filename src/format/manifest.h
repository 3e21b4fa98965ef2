#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "blobpool/bytes.h"
#include "format/manifest_id.h"

namespace blobpool {

/// Chunks below this size are not offered for deduplication: an index entry and a pinned pack
/// would cost more than they save.
inline constexpr std::uint32_t kMinDeduplicatedChunkSize = 64 * kKiB;

struct ChunkLocation {
  BlobKey blob;
  std::uint32_t offset = 0;
  std::uint32_t blob_size = 0;

  friend bool operator==(const ChunkLocation&, const ChunkLocation&) = default;
};

struct Chunk {
  Hash hash;
  std::uint32_t size = 0;
  ChunkLocation location;
  /// The CRC-32C of each block of get_block_size(size) bytes.
  std::vector<std::uint32_t> block_checksums;

  friend bool operator==(const Chunk&, const Chunk&) = default;
};

struct ManifestFile {
  std::string path;
  std::uint64_t size = 0;
  std::vector<Chunk> chunks;

  friend bool operator==(const ManifestFile&, const ManifestFile&) = default;
};

/// A part's file list.
struct Manifest {
  /// Sorted by path.
  std::vector<ManifestFile> files;
  /// ManifestId::checksum, once the manifest is stored. Caches tag their entries with it.
  std::uint64_t checksum = 0;

  /// Returns nullptr if there is no such file.
  [[nodiscard]] const ManifestFile* find_file(std::string_view path) const;
  friend bool operator==(const Manifest& left, const Manifest& right) {
    return left.files == right.files;
  }
};

/// The unit in which a chunk is verified and cached.
std::uint32_t get_block_size(std::uint32_t chunk_size);
std::uint32_t get_block_count(std::uint32_t chunk_size);

/// Covers the paths and the chunks' hashes, but no location.
Hash compute_content_hash(const Manifest& manifest);

/// Returns one chunk for each distinct location, sorted by blob and offset.
std::vector<const Chunk*> list_distinct_chunks(const Manifest& manifest);

/// Returns ManifestId::self_contained_size for the decoded manifest of `id`.
std::uint32_t compute_self_contained_size(const ManifestId& id, const Manifest& manifest);

/// A chunk in the blob that will also hold the manifest has a default-constructed `location.blob`,
/// because that blob's hash depends on the manifest. The manifest must directly follow the last
/// such chunk, and their offsets may count from any earlier position in the blob.
Bytes encode_manifest(const Manifest& manifest);

/// The inverse of decode_manifest(). Fails with `corrupt` if this build encodes it differently.
Result<Bytes> reencode_manifest(const ManifestId& id, Manifest manifest);

/// Fails with `corrupt` unless `encoded` has the length and checksum of `id`.
Status verify_manifest(const ManifestId& id, const Bytes& encoded);

/// Verifies `encoded` against `id`, and resolves the locations inside the manifest's own blob.
Result<Manifest> decode_manifest(const ManifestId& id, const Bytes& encoded);

}  // namespace blobpool
