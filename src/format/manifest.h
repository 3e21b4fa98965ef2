#pragma once

#include <cstdint>
#include <string>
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
  /// One per block of the chunk.
  std::vector<std::uint32_t> block_checksums;
};

struct ManifestFile {
  std::string path;
  std::uint64_t size = 0;
  std::vector<Chunk> chunks;
};

/// A part's file list.
struct Manifest {
  /// Sorted by path.
  std::vector<ManifestFile> files;
};

/// A chunk in the blob that will also hold the manifest has a default-constructed `location.blob`,
/// because that blob's hash depends on the manifest.
Bytes encode_manifest(const Manifest& manifest);

/// Verifies `encoded` against `id`, and resolves the locations inside the manifest's own blob.
Result<Manifest> decode_manifest(const ManifestId& id, const Bytes& encoded);

}  // namespace blobpool
