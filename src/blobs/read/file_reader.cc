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
// Read-ahead leaves this fraction of the read budget to the extents that callers are waiting for.
constexpr std::uint64_t kReservedMemoryDivisor = 4;
// A caller that has not read for this long loses its read-ahead.
constexpr Duration kIdleTimeout = 1s;

}  // namespace

FileReader::FileReader(BlobContext& context, ExtentLoader& loader,
                       std::shared_ptr<const Manifest> manifest, std::size_t file_index,
                       ByteRange range)
    : context_(context),
      loader_(loader),
      manifest_(std::move(manifest)),
      plan_(manifest_->files.at(file_index), range, manifest_->checksum),
      max_load_count_(kInitialLoadCount) {}

Task<Result<Bytes>> FileReader::read_next() {
  if (content_ && segment_index_ == content_->get_segments().size()) {
    content_ = ByteChain();
    content_memory_ = {};
    segment_index_ = 0;
    if (plan_.is_finished() && loads_.empty()) co_return Bytes();
    idle_deadline_ = kNoDeadline;
    content_ = co_await read_extent();
    idle_deadline_ = context_.runtime.get_time() + kIdleTimeout;
  }
  if (!content_) co_return std::unexpected(content_.error());
  const Bytes& segment = content_->get_segments()[segment_index_++];
  context_.statistics.read_bytes += segment.size();
  co_return segment;
}

Task<Result<ByteChain>> FileReader::read_extent() {
  if (loads_.empty()) {
    ReadPlan next_plan = plan_;
    if (auto cached = loader_.find_in_memory(next_plan.take_extent(context_.options.chunk_size))) {
      plan_ = next_plan;
      co_return *std::move(cached);
    }
    CO_RETURN_IF_ERROR(co_await start_first_load());
  }
  start_read_ahead();
  const std::shared_ptr<Load> load = std::move(loads_.front());
  loads_.pop_front();
  co_await load->content.wait();
  max_load_count_ = std::min(max_load_count_ + kLoadCountIncrement, kMaxLoadCount);
  content_memory_ = std::move(load->memory);
  co_return std::move(load->content.get_value());
}

void FileReader::release_memory() {
  if (!loads_.empty()) plan_ = loads_.front()->plan;
  loads_.clear();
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

Task<Status> FileReader::start_first_load() {
  // The more readers wait, the smaller their extents, so that the queue advances.
  const std::uint64_t target_size = std::clamp<std::uint64_t>(
      context_.budget.reads / (context_.read_memory.get_waiter_count() + 1), 1,
      context_.options.chunk_size);
  const std::uint64_t size = ReadPlan(plan_).take_extent(target_size).blob_range.length;
  auto memory = co_await context_.read_memory.acquire(size, context_.get_deadline());
  if (!memory) {
    co_return make_error(ErrorCode::overloaded, "no read memory within timeout={}s",
                         to_seconds(context_.options.request_timeout));
  }
  start_load(target_size, *std::move(memory));
  if (!handle_) {
    handle_ = std::make_shared<FileReader*>(this);
    context_.runtime.spawn(release_when_idle(context_.runtime, handle_));
  }
  co_return Status();
}

void FileReader::start_read_ahead() {
  const std::uint64_t max_bytes =
      context_.budget.reads - context_.budget.reads / kReservedMemoryDivisor;
  while (!plan_.is_finished() && loads_.size() < max_load_count_) {
    const Extent extent = ReadPlan(plan_).take_extent(context_.options.chunk_size);
    if (loads_.size() >= kMaxDiskLoadCount && loader_.is_on_disk(extent)) return;
    if (context_.read_memory.get_used_units() + extent.blob_range.length > max_bytes) return;
    auto memory = context_.read_memory.try_acquire(extent.blob_range.length);
    if (!memory) return;
    start_load(context_.options.chunk_size, *std::move(memory));
  }
}

void FileReader::start_load(std::uint64_t target_size, Semaphore::Permit memory) {
  loads_.push_back(std::make_shared<Load>(Future<Result<ByteChain>>(context_.runtime),
                                          std::move(memory), plan_));
  Extent extent = plan_.take_extent(target_size);
  // The extent points into the manifest.
  context_.runtime.spawn([&loader = loader_, load = loads_.back(), extent = std::move(extent),
                          manifest = manifest_]() mutable -> Task<> {
    load->content.set_value(co_await loader.load_extent(std::move(extent)));
  });
}

}  // namespace blobpool
