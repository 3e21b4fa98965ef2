#pragma once

#include "clickhouse/disk/disk_layout.h"

namespace blobpool::clickhouse {

/// ClickHouse creates and renames its system logs under the mutex of `system`, which every query
/// needs, so the agent cannot end such a call. It changes its memory only after that call. So the
/// call fails by itself once its commit is overdue, and the next transaction reverts it.
class SystemRenames {
 public:
  SystemRenames(const filesystem::PolicyContext& context, DiskLayout& layout)
      : tree_(context.tree), layout_(layout), old_names_(context.journal, "system_renames") {}

  // These implement the hooks of Policy.
  void observe_rename(const CompletedRename& rename);
  [[nodiscard]] bool is_revertible(const Node& node) const;
  void revert_rename(const Node& node);
  [[nodiscard]] bool is_rename_reverted(const Node& node) const {
    return is_revertible(node) && old_names_.at(node.inode) == node.name;
  }
  void observe_reply(const Node& node) { old_names_.erase(node.inode); }

 private:
  Tree& tree_;
  DiskLayout& layout_;
  /// By the definition's inode, its previous file name, until the reply to its rename.
  JournaledMap<Inode, std::string> old_names_;
};

}  // namespace blobpool::clickhouse
