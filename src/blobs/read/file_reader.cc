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
// After this wait for memory, a reader proceeds one block at a time.
constexpr Duration kMemoryTimeout = 250ms;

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
    content_ = co_await read_extent();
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
    co_await start_first_load();
  }
  start_read_ahead();
  const std::shared_ptr<Load> load = std::move(loads_.front());
  loads_.pop_front();
  co_await load->content.wait();
  max_load_count_ = std::min(max_load_count_ + kLoadCountIncrement, kMaxLoadCount);
  content_memory_ = std::move(load->memory);
  co_return std::move(load->content.get_value());
}

Task<> FileReader::start_first_load() {
  const std::uint64_t chunk_size = context_.options.chunk_size;
  const std::uint64_t size = ReadPlan(plan_).take_extent(chunk_size).blob_range.length;
  std::optional<Semaphore::Permit> memory =
      co_await context_.read_memory.acquire(size, context_.runtime.get_time() + kMemoryTimeout);
  if (memory) {
    start_load(plan_.take_extent(chunk_size), *std::move(memory));
  } else {
    // Callers that have stopped reading may hold the whole budget. They must not block the others.
    context_.runtime.record_probe("read_without_memory");
    start_load(plan_.take_extent(1), {});
  }
}

void FileReader::start_read_ahead() {
  const std::uint64_t max_bytes =
      context_.budget.reads - context_.budget.reads / kReservedMemoryDivisor;
  while (!plan_.is_finished() && loads_.size() < max_load_count_) {
    ReadPlan next_plan = plan_;
    Extent extent = next_plan.take_extent(context_.options.chunk_size);
    if (loads_.size() >= kMaxDiskLoadCount && loader_.is_on_disk(extent)) return;
    if (context_.read_memory.get_used_units() + extent.blob_range.length > max_bytes) return;
    auto memory = context_.read_memory.try_acquire(extent.blob_range.length);
    if (!memory) return;
    plan_ = next_plan;
    start_load(std::move(extent), *std::move(memory));
  }
}

void FileReader::start_load(Extent extent, Semaphore::Permit memory) {
  loads_.push_back(
      std::make_shared<Load>(Future<Result<ByteChain>>(context_.runtime), std::move(memory)));
  // The extent points into the manifest.
  context_.runtime.spawn([&loader = loader_, load = loads_.back(), extent = std::move(extent),
                          manifest = manifest_]() mutable -> Task<> {
    load->content.set_value(co_await loader.load_extent(std::move(extent)));
  });
}

}  // namespace blobpool
