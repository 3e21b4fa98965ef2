#include "blobs/checksums.h"

#include <absl/crc/crc32c.h>
#include <isa-l/crc.h>

#include <algorithm>

#include "base/errors.h"
#include "base/hashing.h"

namespace blobpool {
namespace {

std::uint32_t extend_crc32c(std::uint32_t checksum, std::string_view bytes) {
  // ISA-L does not modify the buffer, and leaves both inversions to the caller.
  auto* buffer = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(buffer, static_cast<int>(bytes.size()), ~checksum);
}

}  // namespace

std::uint32_t compute_crc32c(std::string_view content) { return extend_crc32c(0, content); }

std::uint32_t concatenate_crc32c(std::uint32_t first, std::uint32_t second,
                                 std::size_t second_size) {
  return static_cast<std::uint32_t>(
      absl::ConcatCrc32c(absl::crc32c_t{first}, absl::crc32c_t{second}, second_size));
}

std::uint32_t combine_block_checksums(const Chunk& chunk) {
  std::uint32_t checksum = 0;
  for (std::uint32_t block = 0; block < chunk.block_checksums.size(); ++block) {
    checksum = concatenate_crc32c(checksum, chunk.block_checksums[block],
                                  BlockRun{&chunk, block, 1}.get_range().length);
  }
  return checksum;
}

Chunk digest_chunk(const ByteChain& content) {
  Chunk chunk{.size = static_cast<std::uint32_t>(content.size())};
  const std::uint32_t block_size = get_block_size(chunk.size);
  chunk.block_checksums.resize(get_block_count(chunk.size));
  Hasher hasher;
  std::size_t offset = 0;
  // One pass, so that the checksum reads each piece from the CPU cache.
  for (const Bytes& segment : content.get_segments()) {
    for (std::string_view remainder = segment.get_view(); !remainder.empty();) {
      const std::string_view piece = remainder.substr(0, block_size - offset % block_size);
      hasher.update(piece);
      std::uint32_t& checksum = chunk.block_checksums[offset / block_size];
      checksum = extend_crc32c(checksum, piece);
      offset += piece.size();
      remainder.remove_prefix(piece.size());
    }
  }
  chunk.hash = hasher.finish();
  return chunk;
}

BlockRun BlockRun::cover_range(const Chunk& chunk, ByteRange range) {
  const std::uint32_t block_size = get_block_size(chunk.size);
  const auto first_block = static_cast<std::uint32_t>(range.offset / block_size);
  const auto last_block = static_cast<std::uint32_t>((range.get_end() - 1) / block_size);
  return {&chunk, first_block, last_block - first_block + 1};
}

ByteRange BlockRun::get_range() const {
  const std::uint64_t block_size = get_block_size(chunk->size);
  const std::uint64_t offset = first_block * block_size;
  return {offset, std::min(block_count * block_size, chunk->size - offset)};
}

Status BlockRun::verify_content(std::string_view content) const {
  BLOBPOOL_ASSERT(content.size() == get_range().length);
  const std::uint32_t block_size = get_block_size(chunk->size);
  for (std::size_t index = 0; index < block_count; ++index) {
    const std::size_t block = first_block + index;
    if (block >= chunk->block_checksums.size() ||
        chunk->block_checksums[block] !=
            compute_crc32c(content.substr(index * block_size, block_size))) {
      return make_error(ErrorCode::corrupt, "checksum mismatch in block={} of chunk={}", block,
                        chunk->hash.to_hex());
    }
  }
  return {};
}

}  // namespace blobpool
