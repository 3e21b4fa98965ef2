#pragma once

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// A block is *lost* if another interface, such as `repair`, has dropped its part. Its record in
/// the deduplication log would discard the INSERT that brings its rows back, so it is cancelled
/// when ClickHouse loads the table.
///
/// REPLACE PARTITION also leaves records without a part, and those must still discard a
/// retry. So a part that ClickHouse removes without a successor leaves a *tombstone*, an empty
/// file. All directories are those of pooled tables.
class LostBlocks {
 public:
  explicit LostBlocks(const filesystem::PolicyContext& context)
      : runtime_(context.runtime),
        tree_(context.tree),
        contents_(context.contents),
        unchecked_tables_(context.journal, "unchecked_deduplication_logs") {}

  void observe_table_load(const Node& directory);
  /// ClickHouse has the table's log open from then on, so it can no longer be replaced.
  void observe_log_write(const Node& directory) { unchecked_tables_.erase(directory.inode); }
  /// Call it when ClickHouse has removed or replaced the part `name`, which was not obsolete.
  void observe_part_removal(Node& directory, std::string_view name);
  /// Call it before a log is opened. After a load, it replaces the logs that have a lost block,
  /// and returns the text of each, oldest first. Otherwise it returns none.
  Task<std::vector<std::string>> cancel_lost_blocks(NodePointer directory);

 private:
  /// The text of each log, oldest first.
  using Logs = std::vector<std::pair<NodePointer, std::string>>;

  /// Returns nullopt if a log is damaged.
  Task<std::optional<Logs>> read_logs(NodePointer directory);
  /// Removes those that cover no record.
  Task<> remove_unused_tombstones(NodePointer directory);

  Runtime& runtime_;
  Tree& tree_;
  ContentStore& contents_;
  JournaledMap<Inode, std::monostate> unchecked_tables_;
};

}  // namespace blobpool::clickhouse
