#include "clickhouse/agent/views.h"

#include <algorithm>
#include <ranges>

namespace blobpool::clickhouse {
namespace {

// Their product is half of the request scheduler's queue limit.
constexpr std::size_t kMaxConcurrentPrefetchCount = 256;
constexpr std::size_t kMaxConcurrentFileCount = 8;

/// True for the files that ClickHouse reads when it loads a part.
bool is_metadata_file(const FileInfo& file) {
  const std::string_view path = file.path;
  return file.size > 0 &&
         (path.ends_with(".txt") || path.ends_with(".json") || path.ends_with(".dat") ||
          (path.starts_with("minmax_") && path.ends_with(".idx")));
}

/// Spares ClickHouse a round trip for each file, and a damaged part, which a refresh would skip.
Task<Status> prefetch_entry(Runtime& runtime, std::shared_ptr<PartHandle> entry) {
  CO_ASSIGN_OR_RETURN(std::vector<ListedFile> files, co_await entry->list_files());
  std::erase_if(
      files, [](const ListedFile& file) { return file.content || !is_metadata_file(file.info); });
  const auto read_file = [&](std::size_t index) -> Task<Status> {
    const FileInfo& file = files[index].info;
    CO_RETURN_IF_ERROR(co_await entry->read_file(file.path, {0, file.size}));
    co_return Status();
  };
  co_return co_await run_in_parallel(runtime, files.size(), kMaxConcurrentFileCount, read_file);
}

}  // namespace

Views::Views(Runtime& runtime, filesystem::ViewHost& host, Catalog& catalog)
    : runtime_(runtime),
      host_(host),
      catalog_(catalog),
      prefetch_slots_(runtime, kMaxConcurrentPrefetchCount) {
  while (shard_mutexes_.size() < filesystem::kViewShardCount) {
    shard_mutexes_.emplace_back(runtime, 1);
  }
}

Task<Status> Views::prefetch_entries(const std::vector<std::shared_ptr<PartHandle>>& entries) {
  return run_in_parallel(runtime_, entries.size(), kMaxConcurrentPrefetchCount,
                         [this, &entries](std::size_t index) -> Task<Status> {
                           const auto slot = co_await prefetch_slots_.acquire(1);
                           co_return co_await prefetch_entry(runtime_, entries[index]);
                         });
}

Task<Status> Views::set_entries(const View& view,
                                const std::vector<std::shared_ptr<PartHandle>>& entries,
                                bool is_listed) {
  if (entries.empty()) co_return Status();
  std::vector<filesystem::ViewEntry> view_entries;
  view_entries.reserve(entries.size());
  for (const std::shared_ptr<PartHandle>& entry : entries) {
    view_entries.push_back({view.path + "/" + entry->get_info().name, entry, is_listed});
  }
  co_return co_await host_.set_view_entries(std::move(view_entries));
}

Task<Result<std::string>> Views::create_view(TableKind kind,
                                             std::vector<std::shared_ptr<PartHandle>> entries) {
  CO_RETURN_IF_ERROR(co_await prefetch_entries(entries));
  const std::string uuid = generate_local_uuid(runtime_.get_random());
  const std::size_t shard = next_shard_++ % filesystem::kViewShardCount;
  const View view{kind, shard, fmt::format("{0}/store/{1:.3}/{1}", shard, uuid)};
  CO_RETURN_IF_ERROR(co_await set_entries(view, entries, /*is_listed=*/true));
  views_.emplace(uuid, view);
  co_return uuid;
}

Task<Status> Views::apply_step(std::string uuid, RefreshStep step) {
  // A backlog then waits for one round trip, and not for one in each step. Those report any error.
  if (!step.later_parts.empty()) {
    runtime_.spawn([this, parts = std::move(step.later_parts)]() -> Task<> {
      std::ignore = co_await prefetch_entries(parts);
    });
  }
  CO_RETURN_IF_ERROR(co_await prefetch_entries(step.added_parts));
  BLOBPOOL_ASSERT(!retirement_times_.contains(uuid));
  const View& view = views_.at(uuid);
  const auto lock = co_await shard_mutexes_[view.shard].acquire(1);
  CO_RETURN_IF_ERROR(co_await set_entries(view, step.added_parts, /*is_listed=*/true));
  CO_RETURN_IF_ERROR(co_await catalog_.refresh_tables(view.shard));
  for (const auto& part : step.covered_parts) {
    covered_parts_.push_back({runtime_.get_time(), view.path + "/" + part->get_info().name});
  }
  co_return co_await set_entries(view, step.covered_parts, /*is_listed=*/false);
}

void Views::retire_view(const std::string& uuid) {
  if (views_.contains(uuid)) retirement_times_[uuid] = runtime_.get_time();
}

bool Views::has_retired_view(TimePoint horizon) const {
  return std::ranges::any_of(std::views::values(retirement_times_),
                             [&](TimePoint time) { return time < horizon; });
}

Task<Status> Views::collect_views(TimePoint horizon,
                                  const std::map<std::string, Catalog::LocalTable>& tables) {
  std::vector<std::string> uuids;
  for (auto& [uuid, retirement_time] : retirement_times_) {
    const auto table = tables.find(uuid);
    if (table != tables.end() &&
        (table->second.is_detached || table->second.name.database != kScratchDatabase)) {
      retirement_time = runtime_.get_time();
    }
    if (retirement_time < horizon) uuids.push_back(uuid);
  }
  const auto remove_view = [&](std::size_t index) -> Task<Status> {
    const std::string& uuid = uuids[index];
    const View view = views_.at(uuid);
    if (const auto table = tables.find(uuid); table != tables.end()) {
      CO_RETURN_IF_ERROR(co_await catalog_.drop_scratch_table(table->second.name.table, view.kind));
    }
    CO_RETURN_IF_ERROR(co_await host_.set_view_entries({{.path = view.path}}));
    retirement_times_.erase(uuid);
    views_.erase(uuid);
    co_return Status();
  };
  constexpr std::size_t kMaxConcurrentDropCount = 8;
  co_return co_await run_in_parallel(runtime_, uuids.size(), kMaxConcurrentDropCount, remove_view);
}

Task<Status> Views::collect_parts(TimePoint horizon) {
  std::vector<filesystem::ViewEntry> removals;
  while (!covered_parts_.empty() && covered_parts_.front().retirement_time < horizon) {
    removals.push_back({.path = std::move(covered_parts_.front().path)});
    covered_parts_.pop_front();
  }
  if (removals.empty()) co_return Status();
  co_return co_await host_.set_view_entries(std::move(removals));
}

}  // namespace blobpool::clickhouse
