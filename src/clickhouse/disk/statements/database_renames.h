#pragma once

#include "clickhouse/disk/disk_layout.h"

namespace blobpool::clickhouse {

/// RENAME DATABASE is one rename of the database's definition, which renames all its pool tables.
/// If a handover rejects one of those, the whole statement is reverted and fails. ClickHouse
/// changes its memory only after that call.
class DatabaseRenames {
 public:
  DatabaseRenames(const filesystem::PolicyContext& context, DiskLayout& layout)
      : tree_(context.tree), layout_(layout), old_names_(context.journal, "database_renames") {}

  // These implement the hooks of Policy.
  void observe_rename(const CompletedRename& rename);
  bool revert_statements(const std::set<std::string>& lost_tables);
  [[nodiscard]] bool is_rename_reverted(const Node& node) const {
    return old_names_.contains(node.inode) && old_names_.at(node.inode) == node.name;
  }
  void observe_reply(const Node& node) { old_names_.erase(node.inode); }

 private:
  Tree& tree_;
  DiskLayout& layout_;
  /// By the definition's inode, its previous file name, until the reply to its rename.
  JournaledMap<Inode, std::string> old_names_;
};

}  // namespace blobpool::clickhouse
