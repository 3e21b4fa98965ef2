#include "blobs/read/read_plan.h"

#include <algorithm>

#include "base/errors.h"

namespace blobpool {

ReadPlan::ReadPlan(const ManifestFile& file, ByteRange range, CacheTag tag)
    : file_chunks_(file.chunks), chunks_(file.chunks), remaining_bytes_(range.length), tag_(tag) {
  BLOBPOOL_ASSERT(range.offset <= file.size && range.length <= file.size - range.offset);
  skip_bytes(range.offset);
}

void ReadPlan::skip_bytes(std::uint64_t byte_count) {
  offset_ += byte_count;
  while (!chunks_.empty() && offset_ >= chunks_.front().size) {
    offset_ -= chunks_.front().size;
    chunks_ = chunks_.subspan(1);
  }
}

Extent ReadPlan::take_extent(std::uint64_t target_size) {
  Extent extent;
  while (!is_finished() && extent.requested_range.length < target_size) {
    const Chunk& chunk = chunks_.front();
    const std::uint64_t min_length = std::min(
        {remaining_bytes_, chunk.size - offset_, target_size - extent.requested_range.length});
    const BlockRun run = BlockRun::cover_range(chunk, {offset_, min_length});
    const ByteRange run_range = run.get_range();
    const std::uint64_t blob_offset = chunk.location.offset + run_range.offset;
    if (extent.runs.empty()) {
      extent.blob = chunk.location.blob;
      extent.blob_range.offset = blob_offset;
      extent.requested_range.offset = offset_ - run_range.offset;
    } else if (chunk.location.blob != extent.blob || blob_offset != extent.blob_range.get_end()) {
      break;
    }
    const std::uint64_t length = std::min(remaining_bytes_, run_range.get_end() - offset_);
    extent.runs.push_back(run);
    extent.blob_range.length += run_range.length;
    extent.requested_range.length += length;
    remaining_bytes_ -= length;
    skip_bytes(length);
  }
  extent.tag = tag_;
  extent.file_chunks = file_chunks_;
  return extent;
}

}  // namespace blobpool
