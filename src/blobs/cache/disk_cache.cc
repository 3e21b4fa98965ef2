#include "blobs/cache/disk_cache.h"

#include <algorithm>
#include <ranges>

#include "base/disk_space.h"
#include "base/log.h"
#include "blobs/idle_memory.h"

namespace blobpool {
namespace {

// A slow disk must leave half of its threads to reads.
constexpr std::uint64_t kMaxConcurrentWriteCount = 4;
// A pending write also holds a coroutine frame and a copy of the chunk's description.
constexpr std::uint64_t kPendingWriteOverhead = 2 * kKiB;
constexpr Duration kFreeSpaceCheckInterval = 250ms;
constexpr Duration kFullDiskCheckInterval = 10ms;
// Larger writes leave half of the write memory, so that a point read does not wait for a scan.
constexpr std::uint64_t kMaxPointWriteSize = 512 * kKiB;
// With the default memory limit, about 500 MB can be queued. A scan thus keeps waiting only for a
// disk that writes 500 MB/s or more.
constexpr Duration kScanWriteTimeout = 1s;
// One written part displaces at most this fraction of the cache.
constexpr std::uint64_t kAdoptedSizeDivisor = 2;
constexpr std::uint64_t kMinCompactedRecordCount = 4096;

/// A run with a copy of its chunk, because a call can outlive the manifest.
struct OwnedRun {
  Chunk chunk;
  BlockRun run;
  CacheEntry entry;

  [[nodiscard]] BlockRun get_run() const { return {&chunk, run.first_block, run.block_count}; }
};

/// Fails with the index of a run that the disk lacks.
std::expected<Bytes, std::size_t> read_runs(const std::shared_ptr<const CacheFiles>& files,
                                            const std::vector<OwnedRun>& runs) {
  std::size_t size = 0;
  for (const OwnedRun& owned : runs) size += owned.get_run().get_range().length;
  const MutableBuffer buffer(size);
  std::span<char> remainder(buffer.data(), size);
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const BlockRun run = runs[index].get_run();
    const std::size_t length = run.get_range().length;
    if (!files->read_blocks(runs[index].entry, run, remainder.first(length)))
      return std::unexpected(index);
    remainder = remainder.subspan(length);
  }
  return buffer.share_range(0, size);
}

std::uint32_t get_mask(const BlockRun& run) {
  return ((1U << run.block_count) - 1) << run.first_block;
}

BlockRun cover_chunk(const Chunk& chunk) { return BlockRun::cover_range(chunk, {0, chunk.size}); }

}  // namespace

DiskCache::DiskCache(BlobContext& context)
    : context_(context),
      disk_(*context.options.disk),
      files_(std::make_shared<const CacheFiles>(context.options.cache_directory)),
      is_enabled_(!context.options.cache_directory.empty() && context.options.cache_size > 0),
      entries_(context.options.cache_size),
      is_index_loaded_(context.runtime),
      write_memory_(context.runtime, context.budget.disk_writes),
      write_slots_(context.runtime, kMaxConcurrentWriteCount) {
  if (context.options.cache_directory.empty()) return;
  // With a size of zero, this deletes the files of an earlier process.
  context.runtime.spawn(load_index());
  if (!is_enabled_) return;
  context.runtime.spawn([this]() -> Task<> {
    if (co_await is_index_loaded_.wait(start_time_ + kCacheReadTimeout)) co_return;
    log_event(LogLevel::warning, "disk_stalled",
              "reads bypass the cache in directory={} until its index is loaded",
              context_.options.cache_directory.native());
  });
}

Task<> DiskCache::load_index() {
  const auto records =
      co_await disk_.run_call([files = files_] { return files->recover_records(); });
  if (!records) co_return;
  for (const CacheRecord& record : *records) insert_entry(record, Segment::probationary);
  shrink_to(context_.options.cache_size);
  co_await apply_removals();
  if (!is_enabled_ && !records->empty()) co_await compact_index();
  is_index_loaded_.set_value({});
  if (is_enabled_) co_await evict_for_free_space();
}

Task<> DiskCache::evict_for_free_space() {
  while (const auto space = co_await disk_.run_call(
             std::bind_front(measure_disk_space, context_.options.cache_directory))) {
    is_disk_full_ = space->available_bytes < space->reserved_bytes;
    const std::uint64_t missing_bytes =
        is_disk_full_ ? space->reserved_bytes - space->available_bytes : 0;
    const bool can_evict = is_disk_full_ && entries_.get_count() > 0;
    if (can_evict) {
      const auto slot = co_await write_slots_.acquire(1);
      shrink_to(entries_.get_total_cost() - std::min(entries_.get_total_cost(), missing_bytes));
      co_await apply_removals();
    }
    co_await evict_unused_parts();
    if (appended_record_count_ > (2 * entries_.get_count()) + kMinCompactedRecordCount)
      co_await compact_index();
    co_await context_.runtime.sleep_for(can_evict ? kFullDiskCheckInterval
                                                  : kFreeSpaceCheckInterval);
  }
}

// The kernel then need not write their pages back.
Task<> DiskCache::evict_unused_parts() {
  const auto slot = co_await write_slots_.acquire(1);
  const auto is_cached = [this](CacheTag tag, const Hash& hash) {
    const CacheEntry* entry = entries_.find_entry(hash);
    return entry != nullptr && entry->tag == tag;
  };
  for (const Hash& hash : written_parts_.take_unused_chunks(is_cached)) {
    if (entries_.find_entry(hash) != nullptr) evict_entry(hash);
  }
  co_await apply_removals();
}

void DiskCache::insert_entry(CacheRecord record, Segment segment) {
  auto& [hash, entry] = record;
  const CacheEntry* previous = entries_.find_entry(hash);
  if (previous != nullptr && previous->has_location_of(entry)) {
    entry.block_mask |= previous->block_mask;
  } else {
    ++file_states_[entry.file_id].chunk_count;
    if (previous != nullptr) evict_entry(hash);
  }
  entries_.insert_entry(record, segment);
  ++appended_record_count_;
}

void DiskCache::evict_entry(Hash hash) {
  const CacheEntry entry = entries_.remove_entry(hash);
  const bool is_last_chunk = --file_states_.at(entry.file_id).chunk_count == 0;
  if (is_last_chunk) file_states_.erase(entry.file_id);
  removals_.push_back({{hash, entry}, is_last_chunk});
  ++appended_record_count_;
}

void DiskCache::shrink_to(std::uint64_t max_cost) {
  while (entries_.get_total_cost() > max_cost) evict_entry(entries_.select_victim());
}

Task<> DiskCache::apply_removals() {
  if (removals_.empty()) co_return;
  co_await disk_.run_call([files = files_, removals = std::exchange(removals_, {})] {
    // In this order, no hole is punched in a file that is then removed.
    for (const auto& [record, is_last_chunk] : removals | std::views::reverse)
      files->remove_chunk(record, is_last_chunk);
    return std::monostate();
  });
}

Task<> DiskCache::compact_index() {
  const auto all_slots = co_await write_slots_.acquire(kMaxConcurrentWriteCount);
  std::vector<CacheRecord> records = entries_.list_records();
  appended_record_count_ = 0;
  co_await disk_.run_call([files = files_, records = std::move(records)] {
    files->get_index().replace_records(records);
    return std::monostate();
  });
}

bool DiskCache::may_have_blocks(std::span<const BlockRun> runs) const {
  if (!is_enabled_ || disk_.is_stalled()) return false;
  return std::ranges::all_of(runs, [this](const BlockRun& run) {
    const CacheEntry* entry = entries_.find_entry(run.chunk->hash);
    return entry != nullptr && (entry->block_mask & get_mask(run)) == get_mask(run);
  });
}

Task<std::optional<Bytes>> DiskCache::read_blocks(std::vector<BlockRun> runs, CacheTag tag,
                                                  Duration timeout) {
  if (is_enabled_ && !is_index_loaded_.is_ready())
    std::ignore = co_await is_index_loaded_.wait(start_time_ + timeout);
  if (!may_have_blocks(runs)) co_return std::nullopt;
  std::vector<OwnedRun> owned_runs;
  owned_runs.reserve(runs.size());
  for (const BlockRun& run : runs) {
    const Hash& hash = run.chunk->hash;
    entries_.set_tag(hash, tag);
    entries_.record_hit(hash, run.get_range().length);
    owned_runs.emplace_back(*run.chunk, run, *entries_.find_entry(hash));
  }
  const auto content =
      co_await disk_.run_call(std::bind_front(read_runs, files_, std::move(owned_runs)), timeout);
  if (!content) co_return std::nullopt;
  if (*content) co_return **content;
  context_.runtime.record_probe("disk_cache_entry_damaged");
  const Hash& damaged_hash = runs[content->error()].chunk->hash;
  if (const CacheEntry* entry = entries_.find_entry(damaged_hash)) {
    CacheRecord record{damaged_hash, *entry};
    record.entry.block_mask = 0;
    entries_.insert_entry(record, Segment::probationary);
  }
  co_return std::nullopt;
}

bool DiskCache::is_writable() const { return is_enabled_ && !is_disk_full_ && !disk_.is_stalled(); }

std::optional<Semaphore::Permit> DiskCache::reserve_write_memory(std::uint64_t byte_count) {
  const std::uint64_t size = byte_count + kPendingWriteOverhead;
  const bool is_reserved = byte_count > kMaxPointWriteSize &&
                           write_memory_.get_used_units() > context_.budget.disk_writes / 2;
  std::optional<Semaphore::Permit> memory;
  if (!is_reserved) memory = write_memory_.try_acquire(size);
  return memory ? std::move(memory) : borrow_idle_memory(context_, size);
}

bool DiskCache::add_blocks(const BlockRun& run, Bytes content, CacheTag tag) {
  if (!is_writable()) return false;
  auto memory = reserve_write_memory(content.size());
  if (!memory) return false;
  context_.runtime.spawn(
      queue_write(prepare_write(run, std::move(content), tag, {run.chunk, 1}, *std::move(memory))));
  return true;
}

Task<> DiskCache::add_loaded_blocks(BlockRun run, Bytes content, CacheTag tag,
                                    std::span<const Chunk> file_chunks) {
  if (!is_writable()) co_return;
  if (auto memory = reserve_write_memory(content.size())) {
    context_.runtime.spawn(
        queue_write(prepare_write(run, std::move(content), tag, file_chunks, *std::move(memory))));
    co_return;
  }
  if (is_disk_slow_ || !is_index_loaded_.is_ready()) co_return;
  auto slot = co_await write_slots_.acquire(1, context_.runtime.get_time() + kScanWriteTimeout);
  if (!slot) {
    if (!std::exchange(is_disk_slow_, true)) {
      log_event(LogLevel::info, "disk_cache_lagging",
                "scans skip the cache in directory={}, because a write has waited for timeout={}s",
                context_.options.cache_directory.native(), to_seconds(kScanWriteTimeout));
    }
    co_return;
  }
  context_.runtime.spawn(
      run_write(prepare_write(run, std::move(content), tag, file_chunks, {}), *std::move(slot)));
}

DiskCache::Write DiskCache::prepare_write(const BlockRun& run, Bytes content, CacheTag tag,
                                          std::span<const Chunk> file_chunks,
                                          Semaphore::Permit memory) const {
  CacheRecord record{run.chunk->hash, {0, 0, run.chunk->size, get_mask(run), tag}};
  if (const CacheEntry* entry = entries_.find_entry(run.chunk->hash)) {
    record.entry.file_id = entry->file_id;
    record.entry.offset = entry->offset;
  } else {
    record.entry.file_id = compute_cache_file_id(file_chunks);
    for (const Chunk& chunk : std::span(file_chunks.data(), run.chunk))
      record.entry.offset += chunk.size;
  }
  auto write_blocks = [files = files_, record, offset = run.get_range().offset,
                       content = std::move(content)] {
    return files->write_blocks(record, offset, content.get_view());
  };
  return {{record}, std::move(write_blocks), Segment::probationary, std::move(memory)};
}

Task<> DiskCache::adopt_files(std::vector<WrittenFile> files, CacheTag tag) {
  if (!is_enabled_ || disk_.is_stalled()) co_return;
  std::vector<CacheRecord> all_records;
  std::vector<std::pair<std::string, std::vector<CacheRecord>>> links;
  absl::flat_hash_set<Hash> hashes;
  std::uint64_t remaining_size = context_.options.cache_size / kAdoptedSizeDivisor;
  for (const auto& [file, chunks] : files) {
    const CacheFileId id = compute_cache_file_id(chunks);
    std::vector<CacheRecord> records;
    std::uint64_t size = 0;
    for (const Chunk& chunk : chunks) {
      if (hashes.insert(chunk.hash).second)
        records.push_back({chunk.hash, {id, size, chunk.size, get_mask(cover_chunk(chunk)), tag}});
      size += chunk.size;
    }
    // No entry would account for the space of a duplicate chunk.
    if (records.size() < chunks.size() || size > remaining_size) continue;
    remaining_size -= size;
    all_records.append_range(records);
    links.emplace_back(file->get_path(), std::move(records));
  }
  if (links.empty()) co_return;
  auto link_files = [cache_files = files_, links = std::move(links)] {
    for (const auto& [path, records] : links) {
      if (const auto error = cache_files->link_file(path, records)) return error;
    }
    return std::error_code();
  };
  const Future<std::monostate> is_linked(context_.runtime);
  // A merge will read them, so a scan must not displace them.
  Task<> write = queue_write({all_records, std::move(link_files), Segment::reused});
  context_.runtime.spawn([this, is_linked, records = std::move(all_records),
                          write = std::move(write)]() mutable -> Task<> {
    co_await std::move(write);
    for (const auto& [hash, entry] : records) written_parts_.add_chunk(entry.tag, hash);
    is_linked.set_value({});
  });
  std::ignore = co_await is_linked.wait(context_.runtime.get_time() + kCacheReadTimeout);
}

Task<> DiskCache::queue_write(Write write) {
  co_await is_index_loaded_.wait();
  auto slot = co_await write_slots_.acquire(1);
  co_await run_write(std::move(write), std::move(slot).value());
}

Task<> DiskCache::run_write(Write write, Semaphore::Permit slot) {
  const std::optional<std::error_code> error = co_await disk_.run_call(std::move(write.function));
  if (!error) co_return;
  if (write_slots_.get_waiter_count() == 0) is_disk_slow_ = false;
  for (const CacheRecord& record : write.records) insert_entry(record, write.segment);
  if (*error) {
    log_event(LogLevel::warning, "disk_cache_write_failed", "directory={} error={}",
              context_.options.cache_directory.native(), error->message());
    for (const CacheRecord& record : write.records) evict_entry(record.chunk_hash);
  }
  shrink_to(context_.options.cache_size);
  // A commit may be waiting for this call. The slot makes an erasure wait for the removals.
  context_.runtime.spawn([this, slot = std::move(slot)] { return apply_removals(); });
}

Task<> DiskCache::list_tags(CacheTags& tags) {
  if (context_.options.cache_directory.empty()) co_return;
  co_await is_index_loaded_.wait();
  const auto earlier_writes = co_await write_slots_.acquire(kMaxConcurrentWriteCount);
  for (const auto& [hash, entry] : entries_.list_records()) tags.insert(entry.tag);
}

Task<> DiskCache::evict_tags(const CacheTags& tags) {
  std::vector<Hash> hashes;
  for (const auto& [hash, entry] : entries_.list_records()) {
    if (tags.contains(entry.tag)) hashes.push_back(hash);
  }
  if (hashes.empty()) co_return;
  for (const Hash& hash : hashes) evict_entry(hash);
  co_await apply_removals();
  co_await compact_index();
}

}  // namespace blobpool
