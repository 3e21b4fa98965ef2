#include "blobpool/bytes.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/buffer_pool.h"
#include "base/errors.h"

namespace blobpool {
namespace {

// A segment costs about 128 bytes besides its content, and a sender chooses the sizes of a body's.
constexpr std::size_t kMinAverageSegmentSize = 512;
constexpr std::size_t kMaxSmallSegmentCount = 64;

struct ByteCollector final : ByteConsumer {
  Task<Status> append_bytes(Bytes bytes) override {
    content.append(std::move(bytes));
    co_return Status();
  }
  Task<Result<ByteChain>> release_memory() override { co_return std::exchange(content, {}); }

  ByteChain content;
};

}  // namespace

Bytes::Bytes(std::string content) {
  auto owner = std::make_shared<const std::string>(std::move(content));
  view_ = *owner;
  owner_ = std::move(owner);
}

MutableBuffer::MutableBuffer(std::size_t size) : storage_(allocate_buffer(size)), size_(size) {}

void ByteChain::append(Bytes bytes) {
  if (bytes.empty()) return;
  size_ += bytes.size();
  segments_.push_back(std::move(bytes));
  if (segments_.size() > kMaxSmallSegmentCount + (size_ / kMinAverageSegmentSize)) {
    segments_ = {copy_bytes()};
  }
}

void ByteChain::append(const ByteChain& chain) {
  for (const Bytes& segment : chain.segments_) append(segment);
}

ByteChain ByteChain::get_slice(std::size_t offset, std::size_t length) const {
  ByteChain slice;
  for (const Bytes& segment : segments_) {
    if (slice.size() == length) break;
    if (offset < segment.size()) slice.append(segment.get_slice(offset, length - slice.size()));
    offset -= std::min(offset, segment.size());
  }
  return slice;
}

Bytes ByteChain::flatten() const {
  if (segments_.size() <= 1) return segments_.empty() ? Bytes() : segments_.front();
  return copy_bytes();
}

Bytes ByteChain::copy_bytes() const {
  const MutableBuffer buffer(size_);
  char* output = buffer.data();
  for (const Bytes& segment : segments_) output = std::ranges::copy(segment.get_view(), output).out;
  return buffer.share_range(0, size_);
}

Task<Result<ByteChain>> read_all(ByteSource& source, std::uint64_t max_size) {
  ByteCollector collector;
  source.set_consumer(&collector);
  const absl::Cleanup remove_consumer = [&] { source.set_consumer(nullptr); };
  ByteChain& content = collector.content;
  while (true) {
    CO_ASSIGN_OR_RETURN(Bytes bytes, co_await source.read_next());
    if (bytes.empty()) co_return content;
    content.append(std::move(bytes));
    if (content.size() > max_size) {
      co_return make_error(ErrorCode::too_large, "the body exceeds max_size={} bytes", max_size);
    }
  }
}

}  // namespace blobpool
