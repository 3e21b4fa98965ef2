#include "filesystem/tree/commit_groups.h"

#include <ranges>

#include "base/log.h"

namespace blobpool::filesystem {

void CommitGroups::add_member(CommitGroupId id, Node& ref_root, UndoRecord undo) {
  BLOBPOOL_ASSERT(id != kNoCommitGroup && id <= last_id_);
  BLOBPOOL_ASSERT(ref_root.is_linked() && &ref_root.get_ref_root() == &ref_root);
  if (ref_root.commit_group == id) return;
  release_member(ref_root);
  ref_root.commit_group = id;
  BLOBPOOL_ASSERT(groups_[id].emplace(ref_root.inode, std::move(undo)).second);
}

void CommitGroups::add_removal(CommitGroupId id, Node& file) {
  BLOBPOOL_ASSERT(!file.is_directory());
  add_member(id, file, RestoreEntry{file.parent->inode, file.name});
  file.policy_state = HeldRemovalState();
  ++file.open_count;
  removed_nodes_.insert(file.shared_from_this());
}

void CommitGroups::release_member(Node& node) {
  if (node.commit_group == kNoCommitGroup) return;
  const auto group = groups_.find(std::exchange(node.commit_group, kNoCommitGroup));
  BLOBPOOL_ASSERT(group != groups_.end() && group->second.erase(node.inode) == 1);
  if (group->second.empty()) groups_.erase(group);
  tree_.mark_dirty(node);
}

void CommitGroups::end_group(CommitGroupId id, GroupOutcome outcome) {
  for (const NodePointer& member : list_members(id)) {
    const UndoRecord undo = groups_.at(id).at(member->inode);
    release_member(*member);
    if (outcome == GroupOutcome::aborted) undo_change(*member, undo);
    if (removed_nodes_.erase(member) > 0) {
      member->policy_state = {};
      tree_.close_node(*member);
    }
  }
  groups_.erase(id);
}

void CommitGroups::end_groups(Node& node, GroupOutcome outcome) {
  if (groups_.empty()) return;
  std::set<CommitGroupId> ids;
  node.visit_subtree([&](const Node& inner) {
    ids.insert(inner.commit_group);
    return inner.is_plain_directory();
  });
  for (const CommitGroupId id : ids) end_group(id, outcome);
}

void CommitGroups::abort_all_groups() {
  while (!groups_.empty()) end_group(groups_.begin()->first, GroupOutcome::aborted);
}

std::vector<NodePointer> CommitGroups::list_members(CommitGroupId id) const {
  std::vector<NodePointer> members;
  const auto group = groups_.find(id);
  if (group == groups_.end()) return members;
  for (const Inode inode : std::views::keys(group->second)) {
    const NodePointer node = tree_.find_node(inode).value_or(nullptr);
    if (!node || (!node->is_linked() && !node->has_state<HeldRemovalState>())) continue;
    BLOBPOOL_ASSERT(node->commit_group == id);
    members.push_back(node);
  }
  return members;
}

void CommitGroups::undo_change(Node& node, const UndoRecord& undo) {
  log_event(LogLevel::info, "mount_change_rolled_back", "entry={}", node.name);
  if (const auto* size = std::get_if<RestoreSize>(&undo)) {
    node.version.reset();
    node.get_mutable_content().set_size(size->size);
  } else if (const auto* entry = std::get_if<RestoreEntry>(&undo)) {
    const NodePointer directory = tree_.find_node(entry->directory).value_or(nullptr);
    if (directory && directory->is_linked() && directory->find_child(entry->name) == nullptr) {
      Tree::link_node(*directory, entry->name,
                      node.is_linked() ? Tree::unlink_node(node) : node.shared_from_this());
    }
  } else {
    tree_.remove_node(node);
  }
}

}  // namespace blobpool::filesystem
