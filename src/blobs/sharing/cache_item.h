#pragma once

#include <optional>

#include "blobs/cache/cache_tag.h"
#include "blobs/checksums.h"

namespace blobpool {

/// A range of a blob that one member can request from another, with all that is needed to download
/// and verify it: consecutive blocks of a chunk, or a manifest with the bytes that precede it.
struct CacheItem {
  static CacheItem describe_blocks(const BlockRun& run, CacheTag tag) {
    return {.chunk = *run.chunk,
            .first_block = run.first_block,
            .block_count = run.block_count,
            .tag = tag};
  }
  static CacheItem describe_manifest(const ManifestId& id) {
    return {.manifest = id, .tag = id.checksum};
  }

  [[nodiscard]] BlockRun get_run() const { return {&chunk, first_block, block_count}; }
  [[nodiscard]] const BlobKey& get_blob() const {
    return manifest ? manifest->blob : chunk.location.blob;
  }
  [[nodiscard]] ByteRange get_blob_range() const { return get_blob_range(0, block_count); }
  /// Of `count` blocks, from the item's block `index`.
  [[nodiscard]] ByteRange get_blob_range(std::uint32_t index, std::uint32_t count) const;
  /// Selects the owner. It is equal for all blocks of a chunk.
  [[nodiscard]] std::uint64_t get_placement_key() const;
  /// Fails with `corrupt`. The bytes before a manifest are not verified: it has their checksums.
  [[nodiscard]] Status verify_content(const Bytes& content) const;

  /// If it is set, `chunk` is unused and the item counts as one block.
  std::optional<ManifestId> manifest;
  Chunk chunk;
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 1;
  CacheTag tag = 0;
  /// The member that has recently written the part, if the requester knows it.
  std::optional<NamespaceId> writer;
};

}  // namespace blobpool
