#include "blobs/write/chunk_pipeline.h"

#include <algorithm>
#include <ranges>

#include "blobs/checksums.h"
#include "blobs/write/chunk_buffer.h"

namespace blobpool {
namespace {

// Small packs shorten an insert, but large parts make most of the request bill. After this many
// packs' worth of bytes, a part gets larger packs (journal/pack-and-chunk-sizes.md).
constexpr std::uint64_t kSmallPackCount = 5;
constexpr std::uint64_t kLargePackFactor = 3;
// A part that is expected to fill this many small packs gets large ones from its first byte. Its
// latency is that of its last packs, which are large anyway.
constexpr std::uint64_t kLargePartPackCount = kSmallPackCount + kLargePackFactor;
// A byte holds its memory for the whole PUT of its pack. While this many writers wait for memory,
// all packs are small, which doubles the throughput of that memory.
constexpr std::size_t kMinContendedWaiterCount = 3;
// Packs of local chunks hold no memory, so only the part's latency limits them. A PUT ends before
// the part does if it has at most a third of the remaining bytes (journal/written-file-cache.md).
constexpr std::uint64_t kMaxLocalPackFactor = 11;
constexpr std::uint64_t kRemainingSizeDivisor = 3;
// A part's smallest packs have what the mount writes in this time. So an idle mount's insert waits
// for short PUTs, and a busy mount makes few (journal/merge-data-path.md).
constexpr double kLocalPackSeconds = 0.2;
constexpr std::uint64_t kMaxPendingBatchCount = 8;
constexpr std::size_t kMaxPendingUploadCount = 32;
// Open packs are uploaded early if PUTs in progress hold less than this fraction of the budget.
constexpr std::uint64_t kMinSendingDivisor = 2;
// Between duplicates, a smaller chunk is copied: otherwise it would keep receive buffers allocated
// whose other bytes the budget no longer counts.
constexpr std::uint32_t kMaxCopiedChunkDivisor = 8;
// Longer than hashing and looking up a batch, which may fill the open pack anyway.
constexpr Duration kFlushCheckInterval = 50ms;

/// Runs `task`, a member coroutine of `owner`, and keeps `owner` alive meanwhile.
Task<> run_owned([[maybe_unused]] std::shared_ptr<ChunkPipeline> owner, Task<> task) {
  co_await std::move(task);
}

std::uint64_t choose_local_pack_size(const BlobContext& context) {
  const auto get_size = [&](const WriteRate& rate, std::uint64_t max_size) {
    const double size = rate.get_bytes_per_second(context.runtime.get_time()) * kLocalPackSeconds;
    return std::min(static_cast<std::uint64_t>(size), max_size);
  };
  const std::uint64_t small_size = context.options.pack_size;
  return std::max({small_size * 2 / 3, get_size(context.local_write_rate, small_size),
                   get_size(context.merge_write_rate, kLargePackFactor * small_size)});
}

}  // namespace

ChunkPipeline::ChunkPipeline(BlobContext& context, Deduplicator& deduplicator,
                             std::shared_ptr<WritePin> pin)
    : context_(context),
      deduplicator_(deduplicator),
      pin_(std::move(pin)),
      progress_(context.runtime),
      min_local_pack_size_(choose_local_pack_size(context)) {}

std::shared_ptr<const Chunk> ChunkPipeline::add_chunk(std::size_t file_index, ChunkContent content,
                                                      Semaphore::Permit memory) {
  auto chunk = std::make_shared<Chunk>();
  batch_bytes_ += content.get_size();
  has_local_chunks_ = has_local_chunks_ || content.file;
  if (content.file) {
    const TimePoint now = context_.runtime.get_time();
    context_.local_write_rate.record_write(content.get_size(), now);
    if (expected_size_ > 0) context_.merge_write_rate.record_write(content.get_size(), now);
  }
  batch_.push_back({chunk, file_index, std::move(content), std::move(memory)});
  // Two chunks are hashed at once. Local ones hold no memory, so they wait to fill both lanes.
  const std::uint64_t chunk_size = context_.options.chunk_size;
  if (batch_bytes_ >= (has_local_chunks_ ? 2 * chunk_size : chunk_size * 3 / 2)) start_batch();
  return chunk;
}

void ChunkPipeline::start_batch() {
  if (batch_.empty()) return;
  batch_bytes_ = 0;
  context_.runtime.spawn(run_owned(
      shared_from_this(), process_batch(std::exchange(batch_, {}), started_batch_count_++)));
}

Task<Status> ChunkPipeline::wait_for_backlog() {
  co_await progress_.wait_until([this] {
    return !status_ || (started_batch_count_ - finished_batch_count_ < kMaxPendingBatchCount &&
                        pending_upload_count_ < kMaxPendingUploadCount);
  });
  co_return status_;
}

Task<Status> ChunkPipeline::digest_batch(std::span<const PendingChunk> batch) {
  std::uint64_t byte_count = 0;
  std::uint64_t local_byte_count = 0;
  for (const PendingChunk& pending : batch) {
    byte_count += pending.content.get_size();
    local_byte_count += pending.content.range.length;
  }
  std::optional<Semaphore::Permit> memory;
  if (local_byte_count > 0) memory = co_await context_.hashing_memory.acquire(local_byte_count);
  std::vector<ByteChain> contents;
  for (const PendingChunk& pending : batch) {
    const auto& [bytes, file, range] = pending.content;
    contents.push_back(bytes);
    if (!file) continue;
    CO_ASSIGN_OR_RETURN(contents.back(), co_await file->read_range(range));
  }
  co_await context_.run_computation(byte_count, [&] {
    std::vector<Chunk> digested = digest_chunks(std::exchange(contents, {}));
    for (auto&& [pending, chunk] : std::views::zip(batch, digested)) {
      *pending.chunk = std::move(chunk);
    }
  });
  co_return Status();
}

Task<> ChunkPipeline::process_batch(std::vector<PendingChunk> batch, std::uint64_t batch_index) {
  if (Status status = co_await digest_batch(batch); !status) {
    record_status(std::move(status));
    batch.clear();
  }
  std::vector<const Chunk*> chunks;
  chunks.reserve(batch.size());
  for (const PendingChunk& pending : batch) chunks.push_back(pending.chunk.get());
  const auto stored_locations = co_await deduplicator_.reuse_chunks(std::move(chunks), *pin_);

  co_await progress_.wait_until([&] { return finished_batch_count_ == batch_index; });
  for (auto&& [pending, stored_location] : std::views::zip(batch, stored_locations)) {
    assign_location(std::move(pending), stored_location);
  }
  ++finished_batch_count_;
  progress_.notify_all();
}

void ChunkPipeline::assign_location(PendingChunk pending,
                                    const std::optional<ChunkLocation>& stored_location) {
  const Chunk& chunk = *pending.chunk;
  const bool is_first_copy =
      locations_.emplace(chunk.hash, stored_location.value_or(ChunkLocation())).second;
  if (stored_location || !is_first_copy) {
    context_.statistics.deduplicated_bytes += chunk.size;
    // A smaller duplicate, such as a column's marks, was copied out of its receive buffer anyway.
    has_duplicate_ = has_duplicate_ || chunk.size >= ChunkBuffer::kMinSharedSize;
    return;
  }
  if (has_duplicate_ && !pending.content.file &&
      chunk.size < context_.options.chunk_size / kMaxCopiedChunkDivisor) {
    pending.content.bytes = pending.content.bytes.copy_bytes();
  }
  has_lookup_miss_ = has_lookup_miss_ || deduplicator_.is_candidate(chunk.size);
  if (std::exchange(file_index_, pending.file_index) != file_index_) close_file_stream();
  append_to_stream(file_stream_, std::move(pending));
}

std::uint64_t ChunkPipeline::get_target_size() const {
  const std::uint64_t small_size = context_.options.pack_size;
  if (final_target_size_) return *final_target_size_;
  if (has_local_chunks_) {
    // Without an estimate, as many bytes remain as have been written.
    const std::uint64_t size =
        expected_size_ > sealed_bytes_
            ? min_local_pack_size_ + ((expected_size_ - sealed_bytes_) / kRemainingSizeDivisor)
            : (sealed_bytes_ - expected_size_) / kRemainingSizeDivisor;
    return std::clamp(size, min_local_pack_size_, kMaxLocalPackFactor * small_size);
  }
  if (context_.bulk_upload_memory.get_waiter_count() >= kMinContendedWaiterCount) return small_size;
  const bool is_large = sealed_bytes_ >= kSmallPackCount * small_size ||
                        expected_size_ >= kLargePartPackCount * small_size;
  return is_large ? kLargePackFactor * small_size : small_size;
}

void ChunkPipeline::append_to_stream(PackStream& stream, PendingChunk pending) {
  const std::uint64_t chunk_size =
      has_local_chunks_ ? pending.content.get_size() : context_.options.chunk_size;
  stream.open_bytes += pending.content.get_size();
  stream.chunks.push_back(std::move(pending));
  // The size is then within half a chunk of the target.
  if (stream.open_bytes + chunk_size / 2 > get_target_size()) {
    seal_pack(stream);
  }
}

void ChunkPipeline::close_file_stream() {
  const std::uint64_t size = has_local_chunks_ ? get_target_size() : context_.options.pack_size;
  if (file_stream_.sealed_bytes > 0 && file_stream_.open_bytes >= size / 2) {
    seal_pack(file_stream_);
  }
  PackStream remainder = std::exchange(file_stream_, {});
  for (PendingChunk& pending : remainder.chunks) {
    append_to_stream(mixed_stream_, std::move(pending));
  }
}

Pack ChunkPipeline::take_pack(PackStream& stream) {
  Pack pack;
  for (PendingChunk& pending : std::exchange(stream.chunks, {})) {
    const Hash& hash = pending.chunk->hash;
    Pack entry{.entry_hashes = {hash},
               .crc32c = combine_block_checksums(*pending.chunk),
               .memory = std::move(pending.memory)};
    if (pending.content.file) {
      entry.prefix_size = pending.content.get_size();
      entry.prefix.push_back(std::move(pending.content));
    } else {
      entry.content = std::move(pending.content.bytes);
    }
    locations_.at(hash).offset = pack.append_pack(std::move(entry));
  }
  stream.sealed_bytes += std::exchange(stream.open_bytes, 0);
  return pack;
}

void ChunkPipeline::seal_pack(PackStream& stream) {
  if (stream.chunks.empty()) return;
  Pack pack = take_pack(stream);
  sealed_bytes_ += pack.get_size();
  if (pack.needs_loading()) {
    ++loading_pack_count_;
    context_.runtime.spawn(run_owned(shared_from_this(), load_and_upload(std::move(pack))));
  } else {
    start_upload(std::move(pack));
  }
}

Task<> ChunkPipeline::load_and_upload(Pack pack) {
  record_status(co_await pack.load_content());
  if (status_) start_upload(std::move(pack));
  --loading_pack_count_;
  progress_.notify_all();
}

void ChunkPipeline::start_upload(Pack pack) {
  const BlobKey key{pin_->get_generation(), pack.compute_key_hash()};
  if (status_) record_status(pin_new_blob(*pin_, key));
  if (!status_) return;
  for (const Hash& hash : pack.entry_hashes) {
    ChunkLocation& location = locations_.at(hash);
    location.blob = key;
    location.blob_size = pack.get_size();
  }
  ++pending_upload_count_;
  context_.runtime.spawn(run_owned(shared_from_this(), send_pack(key, std::move(pack))));
}

Task<> ChunkPipeline::send_pack(BlobKey key, Pack pack) {
  std::optional<Semaphore::Permit> slot;
  if (!pack.prefix.empty()) slot = co_await context_.local_upload_slots.acquire(1);
  const auto is_needed = [this] { return status_ && pin_->check_lease(); };
  if (!slot || status_)
    record_status(co_await upload_pack(context_, key, std::move(pack), is_needed));
  --pending_upload_count_;
  progress_.notify_all();
}

bool ChunkPipeline::has_unsealed_chunks() const {
  return !batch_.empty() || finished_batch_count_ < started_batch_count_ ||
         !file_stream_.chunks.empty() || !mixed_stream_.chunks.empty();
}

// Thousands of small uploads can be blocked before their first chunk, and must not poll.
void ChunkPipeline::set_blocked(bool is_blocked) {
  is_blocked_ = is_blocked;
  if (is_blocked && has_unsealed_chunks() && !std::exchange(is_flush_scheduled_, true)) {
    context_.runtime.spawn(run_owned(shared_from_this(), flush_packs_while_blocked()));
  }
}

// A blocked writer eventually holds no memory that its PUTs will not release, so writers cannot
// deadlock.
Task<> ChunkPipeline::flush_packs_while_blocked() {
  while (is_blocked_ && has_unsealed_chunks()) {
    co_await context_.runtime.sleep_for(kFlushCheckInterval);
    if (!is_blocked_ ||
        context_.sending_bytes > context_.budget.bulk_uploads / kMinSendingDivisor) {
      continue;
    }
    start_batch();
    if (file_stream_.chunks.empty() && mixed_stream_.chunks.empty()) continue;
    context_.runtime.record_probe("pack_flushed_for_memory");
    seal_pack(file_stream_);
    seal_pack(mixed_stream_);
  }
  is_flush_scheduled_ = false;
}

void ChunkPipeline::record_status(Status status) {
  if (status_) status_ = std::move(status);
}

Task<> ChunkPipeline::finish_batches() {
  start_batch();
  co_await progress_.wait_until([this] { return finished_batch_count_ == started_batch_count_; });
  // The last file's remainder joins the last pack, which has to be uploaded anyway.
  file_stream_.sealed_bytes = 0;
  if (has_local_chunks_) {
    // The writer now waits for the open packs, so large ones are divided into parallel PUTs.
    final_target_size_ = std::max<std::uint64_t>(
        min_local_pack_size_ + context_.options.chunk_size,
        (file_stream_.open_bytes + mixed_stream_.open_bytes) / kRemainingSizeDivisor);
    PackStream open_stream = std::exchange(mixed_stream_, {});
    for (PendingChunk& pending : open_stream.chunks)
      append_to_stream(mixed_stream_, std::move(pending));
  }
  close_file_stream();
  final_target_size_.reset();
  co_await progress_.wait_until([this] { return loading_pack_count_ == 0; });
}

Task<Status> ChunkPipeline::flush_chunks() {
  co_await finish_batches();
  seal_pack(mixed_stream_);
  co_return status_;
}

Task<Result<Pack>> ChunkPipeline::drain_chunks() {
  co_await finish_batches();
  CO_RETURN_IF_ERROR(status_);
  Pack pack = take_pack(mixed_stream_);
  if (pack.needs_loading()) CO_RETURN_IF_ERROR(co_await pack.load_content());
  co_return pack;
}

Task<Status> ChunkPipeline::wait_for_uploads() {
  co_await progress_.wait_until([this] { return pending_upload_count_ == 0 || !status_; });
  co_return status_;
}

}  // namespace blobpool
