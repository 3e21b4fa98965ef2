#include "blobs/cache/disk_cache.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/disk_space.h"
#include "base/log.h"

namespace blobpool {
namespace {

// Bounds the index of a 10 GiB cache at 160,000 entries, however small the chunks are.
constexpr std::uint64_t kMinEntryCost = 64 * kKiB;
// A slow disk must leave half of its threads to reads.
constexpr std::uint64_t kMaxConcurrentWriteCount = 4;
// A pending write also holds a coroutine frame and a copy of the chunk's description.
constexpr std::uint64_t kPendingWriteOverhead = 2 * kKiB;
constexpr Duration kFreeSpaceCheckInterval = 250ms;
constexpr Duration kFullDiskCheckInterval = 10ms;
// A scan's read-ahead arrives in bursts, for which pending writes borrow idle upload memory.
constexpr std::uint64_t kBorrowedMemoryDivisor = 3;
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

std::uint64_t get_allocated_size(const CacheEntry& entry) {
  const std::uint64_t block_count = std::popcount(entry.block_mask);
  return std::min<std::uint64_t>(entry.size, block_count * get_block_size(entry.size));
}

std::uint64_t get_cost(const CacheEntry& entry) {
  return std::max(get_allocated_size(entry), kMinEntryCost);
}

}  // namespace

DiskCache::DiskCache(BlobContext& context)
    : context_(context),
      disk_(*context.options.disk),
      files_(std::make_shared<const CacheFiles>(context.options.cache_directory)),
      is_enabled_(!context.options.cache_directory.empty() && context.options.cache_size > 0),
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
  for (const CacheRecord& record : *records) insert_entry(record);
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
    const bool can_evict = is_disk_full_ && !entries_.empty();
    if (can_evict) {
      const auto slot = co_await write_slots_.acquire(1);
      shrink_to(total_cost_ - std::min(total_cost_, missing_bytes));
      co_await apply_removals();
    }
    co_await evict_unused_parts();
    if (appended_record_count_ > (2 * entries_.size()) + kMinCompactedRecordCount)
      co_await compact_index();
    co_await context_.runtime.sleep_for(can_evict ? kFullDiskCheckInterval
                                                  : kFreeSpaceCheckInterval);
  }
}

// The kernel then need not write their pages back.
Task<> DiskCache::evict_unused_parts() {
  const auto slot = co_await write_slots_.acquire(1);
  const auto is_cached = [this](CacheTag tag, const Hash& hash) {
    const auto entry = entries_.find(hash);
    return entry != entries_.end() && entry->second.tag == tag;
  };
  for (const Hash& hash : written_parts_.take_unused_chunks(is_cached)) {
    if (entries_.contains(hash)) evict_entry(hash);
  }
  co_await apply_removals();
}

void DiskCache::set_tag(const Hash& hash, CacheTag tag) {
  if (const auto entry = entries_.find(hash); entry != entries_.end()) entry->second.tag = tag;
}

CacheEntry* DiskCache::find_entry(const Hash& hash) {
  const auto entry = entries_.find(hash);
  if (entry == entries_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, entry);
  return &entry->second;
}

void DiskCache::insert_entry(CacheRecord record) {
  auto& [hash, entry] = record;
  const CacheEntry* previous = find_entry(hash);
  if (previous != nullptr && previous->has_location_of(entry)) {
    entry.block_mask |= previous->block_mask;
    allocated_bytes_ -= get_allocated_size(*previous);
    total_cost_ -= get_cost(*previous);
  } else {
    ++file_states_[entry.file_id].chunk_count;
    if (previous != nullptr) evict_entry(hash);
  }
  entries_[hash] = entry;
  allocated_bytes_ += get_allocated_size(entry);
  total_cost_ += get_cost(entry);
  ++appended_record_count_;
}

void DiskCache::evict_entry(Hash hash) {
  const CacheEntry entry = entries_.at(hash);
  entries_.erase(hash);
  allocated_bytes_ -= get_allocated_size(entry);
  total_cost_ -= get_cost(entry);
  const bool is_last_chunk = --file_states_.at(entry.file_id).chunk_count == 0;
  if (is_last_chunk) file_states_.erase(entry.file_id);
  removals_.push_back({{hash, entry}, is_last_chunk});
  ++appended_record_count_;
}

void DiskCache::shrink_to(std::uint64_t max_cost) {
  while (total_cost_ > max_cost) evict_entry(entries_.begin()->first);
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
  std::vector<CacheRecord> records;
  records.reserve(entries_.size());
  for (const auto& [hash, entry] : entries_) records.push_back({hash, entry});
  appended_record_count_ = 0;
  co_await disk_.run_call([files = files_, records = std::move(records)] {
    files->get_index().replace_records(records);
    return std::monostate();
  });
}

bool DiskCache::may_have_blocks(std::span<const BlockRun> runs) {
  if (!is_enabled_ || disk_.is_stalled()) return false;
  return std::ranges::all_of(runs, [this](const BlockRun& run) {
    const CacheEntry* entry = find_entry(run.chunk->hash);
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
    CacheEntry& entry = entries_.at(run.chunk->hash);
    entry.tag = tag;
    owned_runs.emplace_back(*run.chunk, run, entry);
  }
  const auto content =
      co_await disk_.run_call(std::bind_front(read_runs, files_, std::move(owned_runs)), timeout);
  if (!content) co_return std::nullopt;
  if (*content) co_return **content;
  context_.runtime.record_probe("disk_cache_entry_damaged");
  if (CacheEntry* entry = find_entry(runs[content->error()].chunk->hash)) {
    allocated_bytes_ -= get_allocated_size(*entry);
    total_cost_ -= get_cost(*entry) - kMinEntryCost;
    entry->block_mask = 0;
  }
  co_return std::nullopt;
}

std::optional<Semaphore::Permit> DiskCache::reserve_write_memory(std::uint64_t byte_count) {
  if (auto memory = write_memory_.try_acquire(byte_count)) return memory;
  FairSemaphore& uploads = context_.bulk_upload_memory;
  if (uploads.get_used_units() + byte_count > context_.budget.bulk_uploads / kBorrowedMemoryDivisor)
    return std::nullopt;
  return uploads.try_acquire({}, byte_count);
}

bool DiskCache::add_blocks(const BlockRun& run, Bytes content, CacheTag tag,
                           std::span<const Chunk> file_chunks) {
  if (!is_enabled_ || is_disk_full_ || disk_.is_stalled()) return false;
  auto memory = reserve_write_memory(content.size() + kPendingWriteOverhead);
  if (!memory) return false;
  CacheRecord record{run.chunk->hash, {0, 0, run.chunk->size, get_mask(run), tag}};
  if (const CacheEntry* entry = find_entry(run.chunk->hash)) {
    record.entry.file_id = entry->file_id;
    record.entry.offset = entry->offset;
  } else {
    if (file_chunks.empty()) file_chunks = {run.chunk, 1};
    record.entry.file_id = compute_cache_file_id(file_chunks);
    for (const Chunk& chunk : std::span(file_chunks.data(), run.chunk))
      record.entry.offset += chunk.size;
  }
  auto write = [files = files_, record, offset = run.get_range().offset,
                content = std::move(content)] {
    return files->write_blocks(record, offset, content.get_view());
  };
  context_.runtime.spawn(write_entries({record}, std::move(write), *std::move(memory)));
  return true;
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
  Task<> write = write_entries(all_records, std::move(link_files));
  context_.runtime.spawn([this, is_linked, records = std::move(all_records),
                          write = std::move(write)]() mutable -> Task<> {
    co_await std::move(write);
    for (const auto& [hash, entry] : records) written_parts_.add_chunk(entry.tag, hash);
    is_linked.set_value({});
  });
  std::ignore = co_await is_linked.wait(context_.runtime.get_time() + kCacheReadTimeout);
}

Task<> DiskCache::write_entries(std::vector<CacheRecord> records,
                                std::function<std::error_code()> write,
                                [[maybe_unused]] Semaphore::Permit memory) {
  co_await is_index_loaded_.wait();
  auto slot = co_await write_slots_.acquire(1);
  const std::optional<std::error_code> error = co_await disk_.run_call(std::move(write));
  if (!error) co_return;
  for (const CacheRecord& record : records) insert_entry(record);
  if (*error) {
    log_event(LogLevel::warning, "disk_cache_write_failed", "directory={} error={}",
              context_.options.cache_directory.native(), error->message());
    for (const CacheRecord& record : records) evict_entry(record.chunk_hash);
  }
  shrink_to(context_.options.cache_size);
  // A commit may be waiting for this call. The slot makes an erasure wait for the removals.
  context_.runtime.spawn([this, slot = std::move(slot)] { return apply_removals(); });
}

Task<> DiskCache::list_tags(CacheTags& tags) {
  if (context_.options.cache_directory.empty()) co_return;
  co_await is_index_loaded_.wait();
  const auto earlier_writes = co_await write_slots_.acquire(kMaxConcurrentWriteCount);
  for (const auto& [hash, entry] : entries_) tags.insert(entry.tag);
}

Task<> DiskCache::evict_tags(const CacheTags& tags) {
  std::vector<Hash> hashes;
  for (const auto& [hash, entry] : entries_) {
    if (tags.contains(entry.tag)) hashes.push_back(hash);
  }
  if (hashes.empty()) co_return;
  for (const Hash& hash : hashes) evict_entry(hash);
  co_await apply_removals();
  co_await compact_index();
}

}  // namespace blobpool
