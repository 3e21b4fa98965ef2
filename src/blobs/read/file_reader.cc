#include "blobs/read/file_reader.h"

#include <algorithm>

namespace blobpool {
namespace {

// A GET of 4 MiB takes 75 ms at the median and 150 ms at p99, and extents are returned in order, so
// 1 GB/s needs about 32 of them. The window opens gradually, because callers cancel long ranges.
constexpr std::size_t kInitialLoadCount = 8;
constexpr std::size_t kLoadCountIncrement = 4;
constexpr std::size_t kMaxLoadCount = 36;
// The disk has no latency to hide, and fewer buffers stay in the CPU cache.
constexpr std::size_t kMaxDiskLoadCount = 2;
// A caller that has not read for this long loses its read-ahead.
constexpr Duration kIdleTimeout = 1s;

}  // namespace

FileReader::FileReader(BlobContext& context, ExtentLoader& loader,
                       std::shared_ptr<const Manifest> manifest, std::size_t file_index,
                       ByteRange range)
    : context_(context),
      read_ahead_(context, loader, std::move(manifest), file_index, /*fills_memory_cache=*/true),
      remaining_range_(range),
      max_load_count_(kInitialLoadCount) {}

Task<Result<Bytes>> FileReader::read_next() {
  if (content_ && segment_index_ == content_->get_segments().size()) {
    content_ = ByteChain();
    content_memory_ = {};
    segment_index_ = 0;
    if (remaining_range_.length == 0) co_return Bytes();
    idle_deadline_ = kNoDeadline;
    content_ = co_await read_extent();
    if (!content_) read_ahead_.discard_loads();
    idle_deadline_ = context_.runtime.get_time() + kIdleTimeout;
  }
  if (!content_) co_return std::unexpected(content_.error());
  const Bytes& segment = content_->get_segments()[segment_index_++];
  context_.statistics.read_bytes += segment.size();
  co_return segment;
}

Task<Result<ByteChain>> FileReader::read_extent() {
  const std::uint64_t extent_size = context_.options.chunk_size;
  const std::uint64_t offset = remaining_range_.offset;
  read_ahead_.prefetch_window(
      {offset, max_load_count_ * extent_size},
      {extent_size, remaining_range_.get_end(), offset + (kMaxDiskLoadCount * extent_size)});
  CO_ASSIGN_OR_RETURN(ReadAhead::Prefix prefix, co_await read_ahead_.read_prefix(remaining_range_));
  remaining_range_ = {offset + prefix.content.size(),
                      remaining_range_.length - prefix.content.size()};
  max_load_count_ = std::min(max_load_count_ + kLoadCountIncrement, kMaxLoadCount);
  content_memory_ = std::move(prefix.memory);
  if (!handle_ && (content_memory_.get_units() > 0 || read_ahead_.has_loads())) {
    handle_ = std::make_shared<FileReader*>(this);
    context_.runtime.spawn(release_when_idle(context_.runtime, handle_));
  }
  co_return std::move(prefix.content);
}

void FileReader::release_memory() {
  read_ahead_.discard_loads();
  max_load_count_ = 0;
  content_memory_ = {};
  handle_.reset();
  if (content_ && segment_index_ == content_->get_segments().size()) {
    content_ = ByteChain();
    segment_index_ = 0;
  }
}

Task<> FileReader::release_when_idle(Runtime& runtime, std::weak_ptr<FileReader*> handle) {
  while (!handle.expired()) {
    FileReader& reader = **handle.lock();
    const TimePoint now = runtime.get_time();
    if (now >= reader.idle_deadline_) co_return reader.release_memory();
    co_await runtime.sleep_until(std::min(reader.idle_deadline_, now + kIdleTimeout));
  }
}

}  // namespace blobpool
