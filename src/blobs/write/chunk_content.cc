#include "blobs/write/chunk_content.h"

#include <deque>

namespace blobpool {
namespace {

// Each read costs two thread switches, and each PUT holds one such buffer.
constexpr std::uint64_t kMaxReadSize = kMiB;

class ContentStream final : public ByteSource {
 public:
  explicit ContentStream(std::span<const ChunkContent> contents) {
    for (const auto& [bytes, file, range] : contents) {
      for (const Bytes& segment : bytes.get_segments()) segments_.push_back({segment});
      for (std::uint64_t offset = range.offset; offset < range.get_end(); offset += kMaxReadSize)
        segments_.push_back({{}, file, {offset, std::min(kMaxReadSize, range.get_end() - offset)}});
    }
  }

  Task<Result<Bytes>> read_next() override {
    if (segments_.empty()) co_return Bytes();
    const ChunkContent segment = std::move(segments_.front());
    segments_.pop_front();
    if (!segment.file) co_return segment.bytes.flatten();
    co_return co_await segment.file->read_range(segment.range);
  }

 private:
  std::deque<ChunkContent> segments_;
};

}  // namespace

std::shared_ptr<ByteSource> make_content_stream(std::span<const ChunkContent> contents) {
  return std::make_shared<ContentStream>(contents);
}

}  // namespace blobpool
