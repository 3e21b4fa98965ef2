#include "clickhouse/disk/statements/database_renames.h"

#include <absl/strings/strip.h>

namespace blobpool::clickhouse {

void DatabaseRenames::observe_rename(const CompletedRename& rename) {
  const Node& definition = rename.node;
  if (definition.parent->name == "metadata" && definition.name.ends_with(".sql") &&
      rename.old_name.ends_with(".sql")) {
    old_names_[definition.inode] = rename.old_name;
  }
}

bool DatabaseRenames::revert_statements(const std::set<std::string>& lost_tables) {
  bool has_reverted = false;
  for (const auto& [inode, old_name] : old_names_) {
    const NodePointer definition = tree_.find_node(inode).value_or(nullptr);
    // Once the rename is committed, no update of a table with the old name is pending.
    const std::string prefix = make_pool_table_name(absl::StripSuffix(old_name, ".sql"), "");
    const auto table = lost_tables.lower_bound(prefix);
    if (table == lost_tables.end() || !table->starts_with(prefix) || !definition ||
        !definition->is_linked() || is_rename_reverted(*definition)) {
      continue;
    }
    Node& directory = *definition->parent;
    // ClickHouse holds the lock of that name, so only the mount can have added this for a follower.
    if (Node* added = directory.find_child(old_name)) tree_.remove_node(*added);
    Tree::link_node(directory, old_name, Tree::unlink_node(*definition));
    tree_.mark_dirty(*definition);
    layout_.rebind_definition(*definition);
    has_reverted = true;
  }
  return has_reverted;
}

}  // namespace blobpool::clickhouse
