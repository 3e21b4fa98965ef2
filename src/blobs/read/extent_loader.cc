#include "blobs/read/extent_loader.h"

#include "base/safety_rule.h"

namespace blobpool {
namespace {

// Longer extents belong to scans, which would evict the blocks that short reads reuse.
constexpr std::uint64_t kMaxMemoryCachedExtentSize = kMiB;
// So do extents above one block, while the concurrent loads exceed this fraction of the cache.
constexpr std::uint64_t kMaxPointReadSize = 256 * kKiB;
constexpr std::uint64_t kScanLoadDivisor = 16;
// For a repair, the disk may have the only copy.
constexpr Duration kRepairReadTimeout = 10s;

/// Pairs each run of `extent` with its part of `content`.
std::vector<std::pair<BlockRun, Bytes>> split_content(const Extent& extent, Bytes content) {
  std::vector<std::pair<BlockRun, Bytes>> pieces;
  for (const BlockRun& run : extent.runs) {
    pieces.emplace_back(run, content.get_slice(0, run.get_range().length));
    content = content.get_slice(run.get_range().length);
  }
  return pieces;
}

Status verify_extent(const Extent& extent, const Bytes& content) {
  for (const auto& [run, bytes] : split_content(extent, content)) {
    RETURN_IF_ERROR(run.verify_content(bytes.get_view()));
  }
  return {};
}

}  // namespace

std::optional<ByteChain> ExtentLoader::find_in_memory(const Extent& extent) {
  ByteChain content;
  for (const BlockRun& run : extent.runs) {
    const std::optional<ByteChain> blocks = blocks_.find_blocks(run, extent.tag);
    if (!blocks) return std::nullopt;
    content.append(*blocks);
  }
  return content.get_slice(extent.requested_range.offset, extent.requested_range.length);
}

Task<Result<ByteChain>> ExtentLoader::load_extent(Extent extent) {
  if (std::optional<ByteChain> cached = find_in_memory(extent)) {
    context_.statistics.cache_hit_bytes += cached->size();
    co_return *std::move(cached);
  }
  std::optional<Bytes> content = co_await disk_.read_blocks(extent.runs, extent.tag);
  const bool is_disk_hit = content.has_value();
  if (is_disk_hit) {
    context_.statistics.cache_hit_bytes += extent.requested_range.length;
  } else {
    CO_ASSIGN_OR_RETURN(content, co_await download_extent(extent));
  }
  const bool is_scanning =
      context_.read_memory.get_used_units() >
      std::max(content->size(), context_.budget.block_cache / kScanLoadDivisor);
  const std::uint64_t max_cached_size =
      is_scanning ? kMaxPointReadSize : kMaxMemoryCachedExtentSize;
  for (const auto& [run, bytes] : split_content(extent, *content)) {
    if (extent.fills_memory_cache && content->size() <= max_cached_size)
      blocks_.add_blocks(run, bytes, extent.tag);
    if (!is_disk_hit) co_await disk_.add_loaded_blocks(run, bytes, extent.tag, extent.file_chunks);
  }
  co_return content->get_slice(extent.requested_range.offset, extent.requested_range.length);
}

Task<std::optional<ByteChain>> ExtentLoader::find_cached_chunk(Chunk chunk, CacheTag tag) {
  ByteChain content;
  for (std::uint32_t index = 0; index < get_block_count(chunk.size); ++index) {
    const BlockRun block{&chunk, index, 1};
    std::optional<ByteChain> bytes = blocks_.find_blocks(block, tag);
    if (!bytes) bytes = co_await disk_.read_blocks({block}, tag, kRepairReadTimeout);
    if (!bytes) co_return std::nullopt;
    content.append(*bytes);
  }
  co_return content;
}

Task<Result<Bytes>> ExtentLoader::fetch_from_group(const Extent& extent) {
  std::vector<ByteChain> pieces(extent.runs.size());
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      context_.runtime, pieces.size(), pieces.size(), [&](std::size_t index) -> Task<Status> {
        const CacheItem item = CacheItem::describe_blocks(extent.runs[index], extent.tag);
        CO_ASSIGN_OR_RETURN(pieces[index], co_await shared_loader_.fetch_item(item));
        co_return Status();
      }));
  ByteChain content;
  for (const ByteChain& piece : pieces) content.append(piece);
  if (content.get_segments().size() == 1) co_return content.flatten();
  co_return co_await context_.run_computation(content.size() / kChecksumSpeedFactor,
                                              [&] { return content.flatten(); });
}

Task<Result<Bytes>> ExtentLoader::download_extent(const Extent& extent) {
  if (shared_loader_.may_ask_peers(extent.blob, extent.tag)) {
    co_return co_await fetch_from_group(extent);
  }
  const auto verify_content = [&](Bytes content) -> Task<Result<Bytes>> {
    if (context_.runtime.is_enforced(SafetyRule::verify_reads)) {
      CO_RETURN_IF_ERROR(co_await context_.run_computation(
          content.size() / kChecksumSpeedFactor, [&] { return verify_extent(extent, content); }));
    }
    co_return content;
  };
  co_return co_await context_.read_blob_range(extent.blob, extent.blob_range, verify_content);
}

}  // namespace blobpool
