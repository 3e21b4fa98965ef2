#include "blobs/read/range_reader.h"

namespace blobpool {
namespace {

// The unit in which a full chunk is verified.
constexpr std::uint64_t kBlockSize = 256 * kKiB;
constexpr std::uint64_t kMaxFetchSize = 4 * kMiB;
// It takes 9 ms longer than one block, and lasts until the read-ahead has begun.
constexpr std::uint64_t kMinFetchSize = kMiB;
// The read-ahead is this multiple of what a stream has read: 1, 4, 20 and 32 MiB in its first
// round trips.
constexpr std::uint64_t kReadAheadFactor = 4;
constexpr std::uint64_t kMaxReadAheadSize = 32 * kMiB;
// A shorter run may be one small read that crosses a block boundary.
constexpr std::uint64_t kMinSequentialRunLength = 3;
constexpr std::uint64_t kMaxMemoryCachedFileSize = 16 * kKiB;
// 1 GiB of recent reads.
constexpr std::uint64_t kMaxRunLengthCount = 4096;
// A right prediction earns twice its bytes, and any other fetch a sixteenth. Wrong ones thus add
// little to a scan of a few columns.
constexpr std::uint64_t kMaxPredictionBudget = 32 * kMiB;
constexpr std::uint64_t kPredictionRefundFactor = 2;
constexpr std::uint64_t kPredictionShareDivisor = 16;
// An unread load is discarded after the shorter time while less than a quarter of the memory is
// free.
constexpr Duration kMinLoadLifetime = 1s;
constexpr Duration kMaxLoadLifetime = 15s;
constexpr std::uint64_t kLowMemoryDivisor = 4;
constexpr Duration kDiscardInterval = 250ms;

}  // namespace

RangeReader::RangeReader(BlobContext& context, ExtentLoader& loader)
    : context_(context),
      loader_(loader),
      run_lengths_(kMaxRunLengthCount),
      prediction_budget_(kMaxPredictionBudget) {}

Task<Result<ByteChain>> RangeReader::read_range(std::shared_ptr<const Manifest> manifest,
                                                std::size_t file_index, ByteRange range) {
  ByteChain content;
  if (range.length == 0) co_return content;
  std::shared_ptr<PartState>& entry = parts_[manifest.get()];
  if (!entry) entry = std::make_shared<PartState>(std::move(manifest));
  const std::shared_ptr<PartState> part = entry;
  part->read_time = context_.runtime.get_time();
  if (!std::exchange(is_discarding_, true)) context_.runtime.spawn(discard_unread_loads());

  start_prefetches(*part, file_index, range);
  ReadAhead& read_ahead = get_file_state(*part, file_index).read_ahead;
  while (content.size() < range.length) {
    CO_ASSIGN_OR_RETURN(const ReadAhead::Prefix prefix,
                        co_await read_ahead.read_prefix(
                            {range.offset + content.size(), range.length - content.size()}));
    content.append(prefix.content);
  }
  context_.statistics.read_bytes += content.size();
  co_return content;
}

RangeReader::FileState& RangeReader::get_file_state(PartState& part, std::size_t file_index) {
  return part.files
      .try_emplace(file_index,
                   ReadAhead(context_, loader_, part.manifest, file_index,
                             part.manifest->files[file_index].size <= kMaxMemoryCachedFileSize))
      .first->second;
}

void RangeReader::start_prefetches(PartState& part, std::size_t file_index, ByteRange range) {
  FileState& file = get_file_state(part, file_index);
  const CacheTag tag = part.manifest->checksum;
  const std::uint64_t first_block = range.offset / kBlockSize;
  const std::uint64_t end_block = ((range.get_end() - 1) / kBlockSize) + 1;
  const std::uint64_t run_length = record_access(tag, file_index, range);
  const bool is_cached = file.read_ahead.is_cached(range);

  std::uint64_t fetched_size = 0;
  if (!is_cached) {
    const std::uint64_t size = (end_block - first_block) * kBlockSize;
    // Most reads at a file's start begin a scan, which then needs one round trip less.
    fetched_size = file.read_ahead.prefetch_window(
        {first_block * kBlockSize, first_block == 0 ? std::max(size, kMaxFetchSize) : size},
        {std::max(size, kMinFetchSize)});
  }
  if (run_length >= kMinSequentialRunLength) {
    const std::uint64_t size = std::min(
        {run_length * kBlockSize * kReadAheadFactor, kMaxReadAheadSize,
         std::max(kMinFetchSize, ReadAhead::get_free_memory(context_) / kReadAheadFactor)});
    // A recently read block is in the kernel's cache: another stream of the same scan began there.
    const std::uint64_t max_end =
        std::min(range.get_end() + size + kMaxFetchSize, part.manifest->files[file_index].size);
    std::uint64_t block = end_block;
    while (block * kBlockSize < max_end &&
           run_lengths_.find_value({tag, file_index, block}) == nullptr)
      ++block;
    fetched_size += file.read_ahead.prefetch_window({end_block * kBlockSize, size},
                                                    {kMaxFetchSize, block * kBlockSize});
  }
  prediction_budget_ = std::min(
      kMaxPredictionBudget, prediction_budget_ + (fetched_size / kPredictionShareDivisor) +
                                (kPredictionRefundFactor * std::exchange(file.predicted_size, 0)));
  const bool is_stream_start = run_length == end_block - first_block;
  if (!is_cached && is_stream_start) prefetch_columns(part, {file_index, range.offset});
}

std::uint64_t RangeReader::record_access(CacheTag tag, std::size_t file_index, ByteRange range) {
  std::uint64_t block = range.offset / kBlockSize;
  const std::uint64_t* previous = run_lengths_.find_value({tag, file_index, block - 1});
  std::uint64_t run_length = previous == nullptr ? 0 : *previous;
  for (; block * kBlockSize < range.get_end(); ++block)
    run_lengths_.insert_value({tag, file_index, block}, ++run_length, 1);
  return run_length;
}

void RangeReader::prefetch_columns(PartState& part, ColumnPredictor::Position miss) {
  for (const auto& [file_index, offset] :
       part.columns.record_miss(*part.manifest, miss, context_.runtime.get_time())) {
    if (prediction_budget_ < kMinFetchSize) return;
    FileState& file = get_file_state(part, file_index);
    const std::uint64_t size =
        file.read_ahead.prefetch_window({offset - (offset % kBlockSize), 1}, {kMinFetchSize});
    file.predicted_size += size;
    prediction_budget_ -= std::min(prediction_budget_, size);
  }
}

// Loads belong to no caller, so those of a stalled or finished one expire.
Task<> RangeReader::discard_unread_loads() {
  while (!parts_.empty()) {
    co_await context_.runtime.sleep_for(kDiscardInterval);
    const TimePoint now = context_.runtime.get_time();
    const bool is_memory_low =
        ReadAhead::get_free_memory(context_) < context_.budget.reads / kLowMemoryDivisor;
    for (auto entry = parts_.begin(); entry != parts_.end();) {
      PartState& part = *entry->second;
      bool is_in_use = entry->second.use_count() > 1 || now < part.read_time + kMinLoadLifetime;
      for (auto& [index, file] : part.files) {
        file.read_ahead.discard_loads_before(now -
                                             (is_memory_low ? kMinLoadLifetime : kMaxLoadLifetime));
        is_in_use = is_in_use || file.read_ahead.has_loads();
      }
      entry = is_in_use ? std::next(entry) : parts_.erase(entry);
    }
  }
  is_discarding_ = false;
}

void RangeReader::list_tags(CacheTags& tags) const {
  for (const auto& [manifest, part] : parts_) tags.insert(manifest->checksum);
}

void RangeReader::evict_tags(const CacheTags& tags) {
  for (auto entry = parts_.begin(); entry != parts_.end();)
    entry = tags.contains(entry->first->checksum) ? parts_.erase(entry) : std::next(entry);
}

}  // namespace blobpool
