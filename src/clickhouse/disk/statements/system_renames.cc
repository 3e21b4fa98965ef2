#include "clickhouse/disk/statements/system_renames.h"

namespace blobpool::clickhouse {

void SystemRenames::observe_rename(const CompletedRename& rename) {
  const Node& directory = *rename.node.parent;
  // An ALTER or an EXCHANGE leaves both names in use.
  if (directory.inode == rename.old_directory && rename.replaced == nullptr &&
      directory.find_child(rename.old_name) == nullptr && layout_.is_system_directory(directory)) {
    old_names_[rename.node.inode] = rename.old_name;
  }
}

bool SystemRenames::is_revertible(const Node& node) const {
  if (!old_names_.contains(node.inode) || !node.is_linked()) return false;
  const Node* occupant = node.parent->find_child(old_names_.at(node.inode));
  return occupant == nullptr || occupant == &node;
}

void SystemRenames::revert_rename(const Node& node) {
  const NodePointer definition = tree_.find_node(node.inode).value();
  if (!old_names_.at(node.inode).ends_with(".sql")) {
    old_names_.erase(node.inode);
    return layout_.revert_creation(*definition);
  }
  Node& directory = *definition->parent;
  Tree::link_node(directory, old_names_.at(node.inode), Tree::unlink_node(*definition));
  tree_.mark_dirty(*definition);
}

}  // namespace blobpool::clickhouse
