#include "blobs/checksums.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <ranges>

#include "base/dual_hasher.h"
#include "base/errors.h"

namespace blobpool {
namespace {

/// Walks through the content of a chunk, and fills in its size and block checksums.
class ChunkCursor {
 public:
  ChunkCursor(const ByteChain& content, Chunk& chunk)
      : segments_(content.get_segments()), chunk_(chunk) {
    BLOBPOOL_ASSERT(!content.empty());
    chunk.size = static_cast<std::uint32_t>(content.size());
    chunk.block_checksums.resize(get_block_count(chunk.size));
  }

  [[nodiscard]] Chunk& get_chunk() const { return chunk_; }
  [[nodiscard]] bool is_finished() const { return segments_.empty(); }

  /// A piece ends with its block, so that it is still in the CPU cache for its checksum.
  [[nodiscard]] std::size_t get_max_piece_size() const {
    const std::size_t block_size = get_block_size(chunk_.size);
    return std::min(segments_.front().size() - segment_offset_,
                    block_size - (offset_ % block_size));
  }

  [[nodiscard]] std::string_view get_piece(std::size_t size) const {
    return segments_.front().get_view().substr(segment_offset_, size);
  }

  void checksum_piece(std::size_t size) {
    std::uint32_t& checksum = chunk_.block_checksums[offset_ / get_block_size(chunk_.size)];
    checksum = extend_crc32c(checksum, get_piece(size));
    offset_ += size;
    segment_offset_ += size;
    if (segment_offset_ == segments_.front().size()) {
      segments_ = segments_.subspan(1);
      segment_offset_ = 0;
    }
  }

 private:
  std::span<const Bytes> segments_;
  Chunk& chunk_;
  std::size_t offset_ = 0;
  std::size_t segment_offset_ = 0;
};

}  // namespace

std::uint32_t combine_block_checksums(const Chunk& chunk) {
  std::uint32_t checksum = 0;
  for (std::uint32_t block = 0; block < chunk.block_checksums.size(); ++block) {
    checksum = concatenate_crc32c(checksum, chunk.block_checksums[block],
                                  BlockRun{&chunk, block, 1}.get_range().length);
  }
  return checksum;
}

std::vector<Chunk> digest_chunks(std::span<const ByteChain> contents) {
  std::vector<Chunk> chunks(contents.size());
  // Largest first, so that both lanes end at about the same time.
  auto waiting = std::views::iota(0UZ, contents.size()) | std::ranges::to<std::vector>();
  std::ranges::sort(waiting, {}, [&](std::size_t index) { return contents[index].size(); });
  DualHasher hasher;
  std::array<std::optional<ChunkCursor>, DualHasher::kLaneCount> lanes;
  while (!waiting.empty() || lanes[0] || lanes[1]) {
    std::size_t piece_size = std::numeric_limits<std::size_t>::max();
    for (std::optional<ChunkCursor>& lane : lanes) {
      if (!lane && !waiting.empty()) {
        lane.emplace(contents[waiting.back()], chunks[waiting.back()]);
        waiting.pop_back();
      }
      if (lane) piece_size = std::min(piece_size, lane->get_max_piece_size());
    }
    const auto get_piece = [&](auto& lane) { return lane ? lane->get_piece(piece_size) : ""; };
    hasher.update({get_piece(lanes[0]), get_piece(lanes[1])});
    for (auto&& [index, lane] : std::views::enumerate(lanes)) {
      if (!lane) continue;
      lane->checksum_piece(piece_size);
      if (!lane->is_finished()) continue;
      lane->get_chunk().hash = hasher.finish(index);
      lane.reset();
    }
  }
  return chunks;
}

Chunk digest_chunk(const ByteChain& content) { return digest_chunks({&content, 1}).front(); }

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
