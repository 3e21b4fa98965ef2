#include "gc/index/table_update.h"

namespace blobpool::gc {

std::vector<ShardGroup> group_shards(const IndexRun& table, const std::vector<bool>& is_selected,
                                     const CollectorTuning& tuning) {
  if (table.shards.empty()) return std::vector<ShardGroup>(is_selected.size());
  std::vector<ShardGroup> groups;
  for (std::size_t index = 0; index < table.shards.size(); ++index) {
    const bool has_selected_neighbor = (index > 0 && is_selected[index - 1]) ||
                                       (index + 1 < is_selected.size() && is_selected[index + 1]);
    const bool is_small = table.shards[index].record_count < tuning.shard_record_count / 4;
    if (!is_selected[index] && !(has_selected_neighbor && is_small)) continue;
    if (groups.empty() || groups.back().end_index != index ||
        index - groups.back().first_index >= tuning.window_shard_count) {
      groups.push_back({.first_index = index});
    }
    groups.back().end_index = index + 1;
  }
  return groups;
}

KeyRange get_group_range(const IndexRun& table, const ShardGroup& group) {
  KeyRange range;
  if (group.first_index > 0) range.first = table.shards[group.first_index].first_key;
  if (group.end_index < table.shards.size()) range.end = table.shards[group.end_index].first_key;
  return range;
}

void replace_groups(IndexRun& table, const std::vector<ShardGroup>& groups) {
  const std::span<const IndexShard> old_shards = table.shards;
  std::vector<IndexShard> shards;
  std::size_t next_index = 0;
  for (const ShardGroup& group : groups) {
    shards.append_range(old_shards.first(group.first_index).subspan(next_index));
    shards.append_range(group.replacement.shards);
    next_index = group.end_index;
  }
  shards.append_range(old_shards.subspan(next_index));
  table.shards = std::move(shards);
}

}  // namespace blobpool::gc
