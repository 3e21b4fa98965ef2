#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/crc32c.h"
#include "blobpool/bytes.h"
#include "format/manifest.h"

namespace blobpool {

/// Returns the CRC-32C of the whole chunk, without reading its bytes.
std::uint32_t combine_block_checksums(const Chunk& chunk);

/// Returns the chunks that the non-empty `contents` form, without locations. Two of similar size
/// take little longer than one.
std::vector<Chunk> digest_chunks(std::span<const ByteChain> contents);
Chunk digest_chunk(const ByteChain& content);

/// Consecutive blocks of one chunk, which must outlive this object.
struct BlockRun {
  const Chunk* chunk = nullptr;
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 0;

  /// Returns the blocks that overlap `range`, which counts from the start of `chunk`.
  static BlockRun cover_range(const Chunk& chunk, ByteRange range);

  /// From the start of the chunk.
  [[nodiscard]] ByteRange get_range() const;
  /// Fails with `corrupt` unless `content` has the blocks' checksums.
  [[nodiscard]] Status verify_content(std::string_view content) const;
};

}  // namespace blobpool
