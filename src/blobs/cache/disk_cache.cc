#include "blobs/cache/disk_cache.h"

#include <algorithm>

#include "base/disk_space.h"
#include "base/log.h"

namespace blobpool {
namespace {

// Bounds the index of a 10 GiB cache at 160,000 entries, however small the chunks are.
constexpr std::uint64_t kMinFileCost = 64 * kKiB;
// A slow disk must leave most of its threads to reads.
constexpr std::uint64_t kMaxConcurrentWriteCount = 2;
// A pending write also holds a coroutine frame and a copy of the chunk's description.
constexpr std::uint64_t kPendingWriteOverhead = 2 * kKiB;
constexpr Duration kFreeSpaceCheckInterval = 250ms;
constexpr Duration kFullDiskCheckInterval = 10ms;

/// Each run with a copy of its chunk, because a call can outlive the manifest.
using OwnedRuns = std::vector<std::pair<Chunk, BlockRun>>;

/// Fails with the index of a run that the disk lacks.
std::expected<Bytes, std::size_t> read_runs(const std::shared_ptr<const CacheFiles>& files,
                                            const OwnedRuns& owned_runs) {
  std::vector<BlockRun> runs;
  std::size_t size = 0;
  for (const auto& [chunk, run] : owned_runs) {
    size += runs.emplace_back(&chunk, run.first_block, run.block_count).get_range().length;
  }
  const MutableBuffer buffer(size);
  std::span<char> remainder(buffer.data(), size);
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const std::size_t length = runs[index].get_range().length;
    if (!files->read_blocks(runs[index], remainder.first(length))) return std::unexpected(index);
    remainder = remainder.subspan(length);
  }
  return buffer.share_range(0, size);
}

}  // namespace

DiskCache::DiskCache(BlobContext& context)
    : context_(context),
      disk_(*context.options.disk),
      files_(std::make_shared<const CacheFiles>(context.options.cache_directory)),
      is_enabled_(!context.options.cache_directory.empty() && context.options.cache_size > 0),
      disk_usage_(context.runtime, UINT64_MAX),
      index_(context.options.cache_size),
      is_index_loaded_(context.runtime),
      write_memory_(context.runtime, context.budget.disk_writes),
      write_slots_(context.runtime, kMaxConcurrentWriteCount) {
  if (is_enabled_) context.runtime.spawn(load_index());
}

DiskCache::BlockMask DiskCache::get_mask(const BlockRun& run) {
  return ((BlockMask{1} << run.block_count) - 1) << run.first_block;
}

Task<> DiskCache::load_index() {
  std::vector<Hash> evicted;
  const auto usages = co_await disk_.run_call([files = files_] { return files->list_files(); });
  if (!usages) co_return;
  for (const auto& usage : *usages) {
    index_file(usage, ~BlockMask{0}, evicted);  // A read clears the bits of absent blocks.
  }
  co_await remove_files(std::move(evicted));
  is_index_loaded_.set_value({});
  co_await evict_for_free_space();
}

Task<> DiskCache::evict_for_free_space() {
  while (const auto space = co_await disk_.run_call(
             std::bind_front(measure_disk_space, context_.options.cache_directory))) {
    is_disk_full_ = space->available_bytes < space->reserved_bytes;
    const std::uint64_t missing_bytes =
        is_disk_full_ ? space->reserved_bytes - space->available_bytes : 0;
    const std::uint64_t size = index_.get_total_cost();
    std::vector<Hash> evicted;
    index_.shrink_to(size - std::min(size, missing_bytes),
                     [&](const Hash& hash) { evicted.push_back(hash); });
    const Duration interval = evicted.empty() ? kFreeSpaceCheckInterval : kFullDiskCheckInterval;
    co_await remove_files(std::move(evicted));
    co_await context_.runtime.sleep_for(interval);
  }
}

void DiskCache::index_file(const CacheFiles::FileUsage& usage, BlockMask mask,
                           std::vector<Hash>& evicted) {
  if (const Entry* previous = index_.find_value(usage.hash)) mask |= previous->mask;
  index_.insert_value(usage.hash,
                      {mask, usage.tag, disk_usage_.try_acquire(usage.allocated_bytes).value()},
                      std::max(usage.allocated_bytes, kMinFileCost),
                      [&](const Hash& hash) { evicted.push_back(hash); });
}

Task<> DiskCache::remove_files(std::vector<Hash> hashes) {
  if (hashes.empty()) co_return;
  co_await disk_.run_call([files = files_, hashes = std::move(hashes)] {
    for (const Hash& hash : hashes) files->remove_file(hash);
    return std::monostate();
  });
}

bool DiskCache::may_have_blocks(std::span<const BlockRun> runs) {
  if (!is_enabled_ || disk_.is_stalled()) return false;
  if (!is_index_loaded_.is_ready()) return true;
  return std::ranges::all_of(runs, [this](const BlockRun& run) {
    const Entry* entry = index_.find_value(run.chunk->hash);
    return entry != nullptr && (entry->mask & get_mask(run)) == get_mask(run);
  });
}

Task<std::optional<Bytes>> DiskCache::read_blocks(std::vector<BlockRun> runs, CacheTag tag,
                                                  Duration timeout) {
  if (!may_have_blocks(runs)) co_return std::nullopt;
  OwnedRuns owned_runs;
  for (const BlockRun& run : runs) owned_runs.emplace_back(*run.chunk, run);
  const auto content =
      co_await disk_.run_call(std::bind_front(read_runs, files_, std::move(owned_runs)), timeout);
  if (!content) co_return std::nullopt;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    Entry* const entry = index_.find_value(runs[index].chunk->hash);
    if (entry == nullptr) continue;
    entry->tag = tag;
    if (!*content && content->error() == index) entry->mask &= ~get_mask(runs[index]);
  }
  co_return *content ? std::optional(**content) : std::nullopt;
}

void DiskCache::add_blocks(const BlockRun& run, Bytes content, CacheTag tag) {
  if (!is_enabled_ || is_disk_full_) return;
  if (auto memory = write_memory_.try_acquire(content.size() + kPendingWriteOverhead)) {
    context_.runtime.spawn(
        write_blocks(*run.chunk, run, std::move(content), tag, *std::move(memory)));
  }
}

Task<> DiskCache::write_blocks(Chunk chunk, BlockRun run, Bytes content, CacheTag tag,
                               [[maybe_unused]] Semaphore::Permit memory) {
  co_await is_index_loaded_.wait();
  const auto slot = co_await write_slots_.acquire(1);
  const auto result = co_await disk_.run_call([files = files_, chunk, run, content, tag] {
    return files->write_blocks({&chunk, run.first_block, run.block_count}, content.get_view(), tag);
  });
  if (!result) co_return;
  const auto& allocated_bytes = *result;
  std::vector<Hash> evicted;
  if (allocated_bytes) {
    index_file({chunk.hash, *allocated_bytes, tag}, get_mask(run), evicted);
  } else {
    const std::error_code error = allocated_bytes.error();
    log_event(LogLevel::warning, "disk_cache_write_failed", "directory={} error={}",
              context_.options.cache_directory.native(), error.message());
    index_.erase_value(chunk.hash);
    evicted.push_back(chunk.hash);
  }
  co_await remove_files(std::move(evicted));
}

Task<> DiskCache::list_tags(CacheTags& tags) {
  if (!is_enabled_) co_return;
  co_await is_index_loaded_.wait();
  const auto earlier_writes = co_await write_slots_.acquire(kMaxConcurrentWriteCount);
  index_.visit_values([&](const Entry& entry) { tags.insert(entry.tag); });
}

Task<> DiskCache::evict_tags(const CacheTags& tags) {
  std::vector<Hash> evicted;
  index_.erase_matching([&](const Hash& hash, const Entry& entry) {
    if (tags.contains(entry.tag)) evicted.push_back(hash);
    return tags.contains(entry.tag);
  });
  return remove_files(std::move(evicted));
}

}  // namespace blobpool
