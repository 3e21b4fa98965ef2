#pragma once

#include <functional>
#include <span>
#include <vector>

#include "gc/index/shard_io.h"

// Copy-on-write changes to a table: only the shards that change are read and written.

namespace blobpool::gc {

/// Changes the records of adjacent shards, which hold all of the table's keys in `range`.
template <typename Record>
using ShardEditor = std::function<Task<Status>(KeyRange range, std::vector<Record>& records)>;

/// Shards that are rewritten together: those from `first_index` up to `end_index`.
struct ShardGroup {
  std::size_t first_index = 0;
  std::size_t end_index = 0;
  IndexRun replacement;
};

/// Groups the selected shards with their selected and their nearly empty neighbors, so that shards
/// coalesce as their blobs die.
std::vector<ShardGroup> group_shards(const IndexRun& table, const std::vector<bool>& is_selected,
                                     const CollectorTuning& tuning);
KeyRange get_group_range(const IndexRun& table, const ShardGroup& group);
void replace_groups(IndexRun& table, const std::vector<ShardGroup>& groups);

template <IndexRecord Record>
Task<Status> edit_shards(IndexStore& store, IndexRun& table, std::vector<bool> is_selected,
                         ShardEditor<Record> edit) {
  std::vector<ShardGroup> groups = group_shards(table, is_selected, store.get_job().get_tuning());
  Semaphore memory(store.get_job().get_runtime(), store.get_job().get_tuning().window_shard_count);
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      store.get_job().get_runtime(), groups.size(), kShardConcurrency,
      [&](std::size_t index) -> Task<Status> {
        ShardGroup& group = groups[index];
        const auto shards =
            std::span(table.shards).first(group.end_index).subspan(group.first_index);
        const auto permit = co_await memory.acquire(shards.size());
        std::vector<Record> records;
        CO_RETURN_IF_ERROR(co_await read_shards(store, shards, records));
        CO_RETURN_IF_ERROR(co_await edit(get_group_range(table, group), records));
        CO_RETURN_IF_ERROR(co_await write_shards<Record>(store, records, group.replacement));
        co_await store.get_job().free_buffer(std::move(records));
        co_return Status();
      }));
  replace_groups(table, groups);
  co_return Status();
}

/// Merges sorted `changes` into `records`. `finalize(record, previous, change)` sees each changed
/// record, with the change added, and returns a Result of whether it stays. `previous` is
/// default-constructed for a new record.
template <IndexRecord Record, typename Finalize>
Status merge_changes(std::vector<Record>& records, std::span<Record> changes, Finalize finalize) {
  std::vector<Record> merged;
  merged.reserve(records.size() + changes.size());
  auto next = records.begin();
  for (Record& change : changes) {
    while (next != records.end() && next->get_identity() < change.get_identity()) {
      merged.push_back(*next++);
    }
    const bool exists = next != records.end() && next->get_identity() == change.get_identity();
    const Record previous = exists ? *next++ : Record();
    Record record = change;
    record.add_change(previous);
    ASSIGN_OR_RETURN(const bool is_kept, finalize(record, previous, change));
    if (is_kept) merged.push_back(record);
  }
  merged.insert(merged.end(), next, records.end());
  records = std::move(merged);
  return {};
}

/// Applies sorted `changes` with merge_changes(). `finalize` runs on worker threads, and may also
/// modify the change that it is given, except for its identity.
template <IndexRecord Record, typename Finalize>
Task<Status> apply_changes(IndexStore& store, IndexRun& table, std::vector<Record>& changes,
                           Finalize finalize) {
  if (changes.empty()) co_return Status();
  const auto get_changes = [&](const KeyRange& range) {
    const std::size_t end = range.end ? count_records_before(changes, *range.end) : changes.size();
    return std::span(changes).first(end).subspan(count_records_before(changes, range.first));
  };
  std::vector<bool> is_selected(std::max<std::size_t>(table.shards.size(), 1));
  for (std::size_t index = 0; index < is_selected.size(); ++index) {
    is_selected[index] = !get_changes(get_group_range(table, {index, index + 1})).empty();
  }
  co_return co_await edit_shards<Record>(
      store, table, std::move(is_selected), [&](KeyRange range, std::vector<Record>& records) {
        return store.get_job().offload([&records, &finalize, range_changes = get_changes(range)] {
          return merge_changes(records, range_changes, finalize);
        });
      });
}

}  // namespace blobpool::gc
