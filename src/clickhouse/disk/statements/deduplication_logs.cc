#include "clickhouse/disk/statements/deduplication_logs.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <map>
#include <set>

namespace blobpool::clickhouse {

std::optional<DeduplicationRecord> DeduplicationRecord::parse(std::string_view line) {
  const std::vector<std::string_view> fields = absl::StrSplit(absl::StripSuffix(line, "\n"), '\t');
  if (fields.size() <= 2) return std::nullopt;
  return PartName::parse(fields[1]).transform([&](const PartName& part) {
    return DeduplicationRecord{fields[0] == "1", part, std::string(fields[2])};
  });
}

void DeduplicationLogs::observe_load(const Node& directory, std::span<const std::string> logs) {
  std::set<std::string> block_ids;
  std::map<std::string, Block> blocks;
  for (const std::string& log : logs) {
    for (const std::string_view line : absl::StrSplit(log, '\n', absl::SkipEmpty())) {
      const std::optional<DeduplicationRecord> record = DeduplicationRecord::parse(line);
      if (!record) return;
      if (!record->is_addition) block_ids.erase(record->block_id);
      // A repeated block may keep the position of its first record, so the newest is unknown.
      if (record->is_addition && block_ids.insert(record->block_id).second) {
        blocks[record->part.partition] = {record->part, record->block_id};
      } else if (const auto newest = blocks.find(record->part.partition);
                 newest != blocks.end() &&
                 (record->is_addition || newest->second.id == record->block_id)) {
        blocks.erase(newest);
      }
    }
  }
  for (auto& [partition, block] : blocks)
    newest_blocks_[std::pair(directory.inode, partition)] = std::move(block);
}

Durability DeduplicationLogs::observe_write(Node& log, std::uint64_t offset,
                                            std::string_view bytes) {
  tree_.mark_dirty(log);
  const std::optional<DeduplicationRecord> record = DeduplicationRecord::parse(bytes);
  if (!record) return Durability::immediate;
  const std::pair key(log.parent->parent->inode, record->part.partition);
  if (record->is_addition) {
    newest_blocks_[key] = {record->part, record->block_id};
    if (log.commit_group == kNoCommitGroup) {
      groups_.add_member(groups_.allocate_id(), log, filesystem::RestoreSize{offset});
    }
    return Durability::deferred;
  }
  const auto newest = newest_blocks_.find(key);
  if (newest == newest_blocks_.end()) return Durability::immediate;
  if (newest->second.part != record->part) return to_durability(!newest->second.is_covered);
  // A part's blocks are removed in the order of their addition.
  if (newest->second.id != record->block_id) return Durability::deferred;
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
