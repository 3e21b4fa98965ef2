#include "clickhouse/disk/statements/deduplication_logs.h"

#include <absl/strings/str_split.h>

namespace blobpool::clickhouse {

std::optional<DeduplicationRecord> DeduplicationRecord::parse(std::string_view line) {
  const std::vector<std::string_view> fields = absl::StrSplit(line, '\t');
  if (fields.size() <= 2) return std::nullopt;
  return PartName::parse(fields[1]).transform(
      [&](const PartName& part) { return DeduplicationRecord{fields[0] == "1", part}; });
}

Durability DeduplicationLogs::observe_write(Node& log, std::uint64_t offset,
                                            std::string_view bytes) {
  tree_.mark_dirty(log);
  const std::optional<DeduplicationRecord> record = DeduplicationRecord::parse(bytes);
  if (!record) return Durability::immediate;
  const std::pair key(log.parent->parent->inode, record->part.partition);
  if (record->is_addition) {
    newest_blocks_[key] = {record->part};
    if (log.commit_group == kNoCommitGroup) {
      groups_.add_member(groups_.allocate_id(), log, filesystem::RestoreSize{offset});
    }
    return Durability::deferred;
  }
  const auto newest = newest_blocks_.find(key);
  if (newest == newest_blocks_.end()) return Durability::immediate;
  if (newest->second.part != record->part) return to_durability(!newest->second.is_covered);
  newest_blocks_.erase(newest);
  return Durability::immediate;
}

void DeduplicationLogs::observe_insert(const Node& directory) {
  if (Node* logs = directory.find_child(kDeduplicationLogDirectory))
    groups_.end_groups(*logs, GroupOutcome::complete);
}

void DeduplicationLogs::observe_covering_part(const Node& directory, const PartName& name) {
  const auto newest = newest_blocks_.find(std::pair(directory.inode, name.partition));
  if (newest != newest_blocks_.end() && name.covers(newest->second.part))
    newest->second.is_covered = true;
}

void DeduplicationLogs::reset_table(const Node& directory) {
  auto block = newest_blocks_.get_map().lower_bound(std::pair(directory.inode, std::string()));
  while (block != newest_blocks_.end() && block->first.first == directory.inode)
    newest_blocks_.erase(block++);
}

}  // namespace blobpool::clickhouse
