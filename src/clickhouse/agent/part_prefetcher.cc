#include "clickhouse/agent/part_prefetcher.h"

#include <ranges>

#include "base/errors.h"
#include "clickhouse/agent/part_metadata.h"
#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {
namespace {

// Their product is half of the request scheduler's queue limit.
constexpr std::size_t kMaxWorkerCount = 256;
constexpr std::size_t kMaxConcurrentFileCount = 8;
// Fewer parts are usually new, and the writer's cache has them.
constexpr std::size_t kMinBatchSize = 3;
// A fifth of the manifests that the member keeps in memory.
constexpr std::size_t kMaxBatchSize = 4096;

bool is_cached_file(PartHandle& entry, const FileInfo& file) {
  return file.size == 0 || entry.find_cached_range(file.path, {0, file.size});
}

/// Whether prefetch_entry() would read nothing.
bool is_cached_entry(PartHandle& entry) {
  const std::optional<std::vector<FileInfo>> files = entry.find_cached_files();
  return files && std::ranges::all_of(*files, [&](const FileInfo& file) {
           return !is_part_metadata_file(file.path) || is_cached_file(entry, file);
         });
}

/// Returns the entries that need further reads.
Task<std::vector<std::shared_ptr<PartHandle>>> prefetch_in_batches(
    std::vector<std::shared_ptr<PartHandle>> entries) {
  std::vector<std::shared_ptr<PartHandle>> remaining_entries;
  for (const auto& batch : entries | std::views::chunk(kMaxBatchSize)) {
    co_await prefetch_parts({std::from_range, batch});
    for (const std::shared_ptr<PartHandle>& entry : batch) {
      if (!is_cached_entry(*entry)) remaining_entries.push_back(entry);
    }
  }
  co_return remaining_entries;
}

/// Spares ClickHouse a round trip for each file, and a damaged part, which a refresh would skip.
Task<Status> prefetch_entry(Runtime& runtime, std::shared_ptr<PartHandle> entry) {
  CO_ASSIGN_OR_RETURN(std::vector<FileInfo> files, co_await entry->list_files());
  std::erase_if(files, [&](const FileInfo& file) {
    return !is_attribute_file(file.path) || is_cached_file(*entry, file);
  });
  const auto read_file = [&](std::size_t index) -> Task<Status> {
    const FileInfo& file = files[index];
    CO_RETURN_IF_ERROR(co_await entry->read_file(file.path, {0, file.size}));
    co_return Status();
  };
  CO_RETURN_IF_ERROR(
      co_await run_in_parallel(runtime, files.size(), kMaxConcurrentFileCount, read_file));
  co_return co_await prefetch_granule_marks(std::move(entry));
}

}  // namespace

Task<Status> PartPrefetcher::prefetch_entries(std::vector<std::shared_ptr<PartHandle>> entries) {
  if (entries.size() >= kMinBatchSize) entries = co_await prefetch_in_batches(std::move(entries));
  const std::size_t entry_count = entries.size();
  if (entry_count == 0) co_return Status();
  const Future<Status> result(runtime_);
  requests_.emplace(entry_count, std::make_shared<Request>(std::move(entries), result));
  for (std::size_t index = 0; index < entry_count && worker_count_ < kMaxWorkerCount; ++index) {
    ++worker_count_;
    runtime_.spawn(run_worker());
  }
  co_await result.wait();
  co_return result.get_value();
}

Task<> PartPrefetcher::run_worker() {
  while (!requests_.empty()) {
    const std::shared_ptr<Request> request = requests_.begin()->second;
    const std::size_t index = request->started_count++;
    const bool has_failed = request->result.is_ready();
    if (has_failed || request->started_count == request->entries.size())
      requests_.erase(requests_.begin());
    if (has_failed) continue;
    const Status status = co_await prefetch_entry(runtime_, request->entries[index]);
    if (!status || ++request->completed_count == request->entries.size())
      request->result.set_value(status);
  }
  --worker_count_;
}

}  // namespace blobpool::clickhouse
