#include "filesystem/content/read_cache.h"

#include "base/retry.h"

namespace blobpool::filesystem {
namespace {

// The unit in which the member fetches and verifies a full chunk.
constexpr std::uint64_t kBlockSize = 256 * kKiB;
// One GET of 4 MiB.
constexpr std::uint64_t kMaxFetchBlockCount = 16;
// 1 MiB takes 9 ms longer than one block, and lasts until the read-ahead has begun.
constexpr std::uint64_t kMinFetchBlockCount = 4;
// The read-ahead is this multiple of what a stream has read: 1, 4, 20 and 32 MiB in its first
// round trips.
constexpr std::uint64_t kReadAheadFactor = 4;
constexpr std::uint64_t kMaxReadAheadBlockCount = 128;
// A shorter run may be one small read that crosses a block boundary.
constexpr std::uint64_t kMinSequentialRunLength = 3;
// 1 GiB of recent reads.
constexpr std::uint64_t kMaxRunLengthCount = 4096;
constexpr std::uint64_t kBlockOverhead = 512;
constexpr std::uint64_t kDemandMemoryDivisor = 4;
// The read-ahead shrinks with the free memory, so unread blocks are evicted before that is zero.
constexpr std::uint64_t kEvictionThresholdDivisor = 4;
constexpr Duration kMinBlockLifetime = 1s;
constexpr Duration kEvictionInterval = 100ms;
// An unread block is evicted within twice this time, and with it the bytes of a dropped part.
constexpr Duration kBlockLifetime = 15s;
// Bounds the wait for the runtime's tasks, if it stops before the member does.
constexpr Duration kEvictionPollTimeout = 1s;

std::uint64_t get_block_count(const StoredFile& file) {
  return (file.size + kBlockSize - 1) / kBlockSize;
}

}  // namespace

ReadCache::ReadCache(Runtime& runtime, std::uint64_t memory_limit)
    : runtime_(runtime),
      memory_limit_(memory_limit),
      blocks_(memory_limit),
      run_lengths_(kMaxRunLengthCount) {
  runtime.spawn(evict_old_blocks());
}

Task<> ReadCache::evict_old_blocks() {
  while (true) {
    const TimePoint time = runtime_.get_time();
    co_await runtime_.sleep_for(kBlockLifetime);
    evict_blocks_before(time);
  }
}

Task<> ReadCache::serve_eviction_requests(std::shared_ptr<PartFeed> feed) {
  std::uint64_t completed_count = 0;
  while (!runtime_.is_stopped()) {
    const Result<std::uint64_t> request_count =
        co_await feed->poll_eviction_requests(completed_count, kEvictionPollTimeout);
    if (!request_count) break;
    // This includes the blocks that are being fetched. Their readers share their ownership.
    if (*request_count > completed_count) blocks_.shrink_to(0, [](const BlockKey& /*key*/) {});
    completed_count = *request_count;
  }
}

ReadCache::BlockKey ReadCache::make_key(const StoredFile& file, std::uint64_t block_index) {
  return {file.part->handle->get_info().content_hash, file.path, block_index};
}

Task<Result<ByteChain>> ReadCache::read_range(std::shared_ptr<const StoredFile> file,
                                              ByteRange range, const BlockWaiter& waiter) {
  BLOBPOOL_ASSERT(range.length > 0 && range.get_end() <= file->size);
  const std::uint64_t begin = range.offset / kBlockSize;
  const std::uint64_t end = ((range.get_end() - 1) / kBlockSize) + 1;
  BlockList blocks;
  while (begin + blocks.size() < end) {
    const std::uint64_t index = begin + blocks.size();
    if (const auto* block = blocks_.find_value(make_key(*file, index))) {
      blocks.push_back(*block);
      // Another stream's read-ahead has covered this file, but not the stream's other columns.
      if (is_stream_start(*file, index) && index == begin) prefetch_columns(*file, range.offset);
    } else {
      blocks.append_range(start_fetch(file, index, std::max(end, index + kMinFetchBlockCount)));
      // Most reads at a file's start begin a scan, which then needs one round trip less.
      if (index == 0) start_read_ahead(file, 0, kMaxFetchBlockCount, kMinFetchBlockCount);
      prefetch_columns(*file, range.offset);
    }
  }
  std::uint64_t read_ahead_count = 0;
  for (std::uint64_t index = begin; index < end; ++index) {
    read_ahead_count = record_access(*file, index);
  }
  start_read_ahead(file, end, read_ahead_count, kMaxFetchBlockCount);

  ByteChain content;
  for (std::uint64_t index = begin; index < end; ++index) {
    Block& block = *blocks[index - begin];
    if (waiter && !block.content.is_ready() && !co_await waiter(block.content, block.created_at)) {
      co_return make_error(ErrorCode::storage_unavailable, "the read of file={} was abandoned",
                           file->path);
    }
    co_await block.content.wait();
    const Result<ByteChain>& bytes = block.content.get_value();
    const std::uint64_t offset = range.offset + content.size() - (index * kBlockSize);
    const std::uint64_t length = std::min(kBlockSize - offset, range.length - content.size());
    block.unread_size -= std::min(block.unread_size, length);
    if (block.unread_size == 0) blocks_.erase_value(make_key(*file, index));
    CO_RETURN_IF_ERROR(bytes);
    content.append(bytes->get_slice(offset, length));
  }
  co_return content;
}

std::optional<ByteChain> ReadCache::take_small_file(const StoredFile& file) {
  const BlockKey key = make_key(file, 0);
  const auto* block = file.size <= kBlockSize ? blocks_.find_value(key) : nullptr;
  if (block == nullptr || !(*block)->content.is_ready()) return std::nullopt;
  const Result<ByteChain> content = (*block)->content.get_value();
  blocks_.erase_value(key);
  return content ? std::optional(*content) : std::nullopt;
}

void ReadCache::prefetch_columns(const StoredFile& file, std::uint64_t offset) {
  if (!file.part->columns) return;
  for (const auto& [column, column_offset] :
       file.part->columns->record_miss(file, offset, runtime_.get_time())) {
    if (!has_prefetch_capacity()) return;
    const std::uint64_t index = column_offset / kBlockSize;
    if (is_absent(make_key(*column, index)))
      start_fetch(column, index, index + kMinFetchBlockCount);
  }
}

// Prefetching must not evict blocks that are about to be read, but those of a stalled reader.
bool ReadCache::has_prefetch_capacity() {
  const TimePoint now = runtime_.get_time();
  if (get_free_prefetch_bytes() < memory_limit_ / kEvictionThresholdDivisor &&
      now >= next_eviction_time_) {
    next_eviction_time_ = now + kEvictionInterval;
    evict_blocks_before(now - kMinBlockLifetime);
  }
  return get_free_prefetch_bytes() > 0;
}

std::uint64_t ReadCache::get_free_prefetch_bytes() const {
  const std::uint64_t max_size = memory_limit_ - (memory_limit_ / kDemandMemoryDivisor);
  return max_size - std::min(max_size, blocks_.get_total_cost());
}

// A block that an outage delays stays, so that no read fetches it a second time.
void ReadCache::evict_blocks_before(TimePoint time) {
  blocks_.erase_matching([&](const BlockKey& /*key*/, const auto& block) {
    return block->created_at <= time && block->content.is_ready();
  });
}

bool ReadCache::is_stream_start(const StoredFile& file, std::uint64_t block_index) {
  return run_lengths_.find_value(make_key(file, block_index)) == nullptr &&
         run_lengths_.find_value(make_key(file, block_index - 1)) == nullptr;
}

// A recently read block is in the kernel's cache: another stream of the same scan began there.
bool ReadCache::is_absent(const BlockKey& key) {
  return blocks_.find_value(key) == nullptr && run_lengths_.find_value(key) == nullptr;
}

void ReadCache::add_file(const StoredFile& file, const ByteChain& content) {
  for (std::uint64_t index = 0; index < get_block_count(file); ++index) {
    const std::shared_ptr<Block> block = add_block(file, index);
    block->content.set_value(content.get_slice(index * kBlockSize, block->unread_size));
  }
}

std::shared_ptr<ReadCache::Block> ReadCache::add_block(const StoredFile& file,
                                                       std::uint64_t block_index) {
  const std::uint64_t size = std::min(kBlockSize, file.size - (block_index * kBlockSize));
  auto block =
      std::make_shared<Block>(Future<Result<ByteChain>>(runtime_), size, runtime_.get_time());
  blocks_.insert_value(make_key(file, block_index), block, size + kBlockOverhead);
  return block;
}

std::uint64_t ReadCache::record_access(const StoredFile& file, std::uint64_t block_index) {
  const std::uint64_t* previous = run_lengths_.find_value(make_key(file, block_index - 1));
  const std::uint64_t run_length = previous == nullptr ? 1 : *previous + 1;
  run_lengths_.insert_value(make_key(file, block_index), run_length, 1);
  if (run_length < kMinSequentialRunLength) return 0;
  const std::uint64_t free_block_count = get_free_prefetch_bytes() / kBlockSize;
  return std::min({run_length * kReadAheadFactor, kMaxReadAheadBlockCount,
                   std::max(kMinFetchBlockCount, free_block_count / kReadAheadFactor)});
}

ReadCache::BlockList ReadCache::start_fetch(const std::shared_ptr<const StoredFile>& file,
                                            std::uint64_t begin, std::uint64_t end) {
  end = std::min(
      {end, get_block_count(*file), (begin / kMaxFetchBlockCount + 1) * kMaxFetchBlockCount});
  BlockList blocks;
  ByteRange range{begin * kBlockSize, 0};
  for (std::uint64_t index = begin;
       index < end && blocks_.find_value(make_key(*file, index)) == nullptr; ++index) {
    range.length += blocks.emplace_back(add_block(*file, index))->unread_size;
  }
  runtime_.spawn(fetch_blocks(file, range, blocks));
  return blocks;
}

void ReadCache::start_read_ahead(const std::shared_ptr<const StoredFile>& file, std::uint64_t begin,
                                 std::uint64_t block_count, std::uint64_t blocks_per_fetch) {
  const std::uint64_t end = std::min(begin + block_count, get_block_count(*file));
  BlockKey key = make_key(*file, begin);
  for (auto& index = std::get<std::uint64_t>(key); index < end && has_prefetch_capacity();
       ++index) {
    if (is_absent(key)) start_fetch(file, index, index + blocks_per_fetch);
  }
}

Task<> ReadCache::fetch_blocks(std::shared_ptr<const StoredFile> file, ByteRange range,
                               BlockList blocks) {
  const Result<ByteChain> content = co_await retry_operation(runtime_, {"mount_read_failed"}, [&] {
    return file->part->handle->read_file(file->path, range);
  });
  std::uint64_t offset = 0;
  for (const std::shared_ptr<Block>& block : blocks) {
    block->content.set_value(content.transform([&](const ByteChain& bytes) {
      return bytes.get_slice(offset, std::min(kBlockSize, range.length - offset));
    }));
    // The next read may find the blob restored.
    if (!content) blocks_.erase_value(make_key(*file, (range.offset + offset) / kBlockSize));
    offset += kBlockSize;
  }
}

}  // namespace blobpool::filesystem
