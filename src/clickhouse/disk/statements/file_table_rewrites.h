#pragma once

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// TRUNCATE of a Log, Set or Join table, and a mutation of a Join table, remove its files one by
/// one. The removals are one commit group. Its last call removes `sizes.json` or the directory, or
/// renames the mutation's result into it.
class FileTableRewrites {
 public:
  FileTableRewrites(Journal& journal, CommitGroups& groups)
      : groups_(groups), groups_by_directory_(journal, "file_table_rewrites") {}

  /// Whether ClickHouse makes such a last call after it removes `file`.
  static bool is_data_file(const Node& file);
  void add_removal(Node& file);
  /// Both return true if the call completes a group.
  bool observe_removal(const Node& node);
  bool observe_rename(const CompletedRename& rename);

 private:
  bool complete_group(const Node& directory);

  CommitGroups& groups_;
  JournaledMap<Inode, CommitGroupId> groups_by_directory_;
};

}  // namespace blobpool::clickhouse
