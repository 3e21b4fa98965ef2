#include "filesystem/tree/commit_groups.h"

#include <ranges>

#include "base/log.h"

namespace blobpool::filesystem {

CommitGroups::CommitGroups(Journal& journal, Tree& tree)
    : tree_(tree), members_(journal, "group_members"), last_id_(journal, "last_group") {
  for (const auto& [key, undo] : members_) {
    const NodePointer node = tree.find_node(key.second).value_or(nullptr);
    if (node && node->has_state<HeldRemovalState>()) removed_nodes_.insert(node);
  }
}

void CommitGroups::add_member(CommitGroupId id, Node& ref_root, UndoRecord undo) {
  BLOBPOOL_ASSERT(id != kNoCommitGroup && id <= *last_id_);
  BLOBPOOL_ASSERT(ref_root.is_linked() && &ref_root.get_ref_root() == &ref_root);
  if (ref_root.commit_group == id) return;
  release_member(ref_root);
  ref_root.commit_group = id;
  if (ref_root.released_group == id) ref_root.released_group = kNoCommitGroup;
  ref_root.mark_changed();
  BLOBPOOL_ASSERT(members_.try_emplace({id, ref_root.inode}, std::move(undo)).second);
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
  node.released_group = node.commit_group;
  BLOBPOOL_ASSERT(members_.erase({std::exchange(node.commit_group, kNoCommitGroup), node.inode}) ==
                  1);
  tree_.mark_dirty(node);
}

void CommitGroups::commit_member(Node& member) {
  member.released_group = member.commit_group;
  tree_.mark_dirty(member);
}

void CommitGroups::end_group(CommitGroupId id, GroupOutcome outcome) {
  for (const NodePointer& member : list_members(id)) {
    const UndoRecord undo = members_.at({id, member->inode});
    release_member(*member);
    if (outcome == GroupOutcome::aborted) undo_change(*member, undo);
    if (removed_nodes_.erase(member) > 0) {
      member->policy_state = {};
      tree_.close_node(*member);
    }
  }
  while (is_open(id)) members_.erase(find_members(id).begin());
}

void CommitGroups::end_groups(Node& node, GroupOutcome outcome) {
  if (members_.empty()) return;
  std::set<CommitGroupId> ids;
  node.visit_subtree([&](const Node& inner) {
    ids.insert(inner.commit_group);
    return inner.is_plain_directory();
  });
  for (const CommitGroupId id : ids) end_group(id, outcome);
}

void CommitGroups::abort_all_groups() {
  while (!members_.empty()) end_group(members_.begin()->first.first, GroupOutcome::aborted);
}

std::vector<NodePointer> CommitGroups::list_members(CommitGroupId id) const {
  std::vector<NodePointer> members;
  for (const auto& [key, undo] : find_members(id)) {
    const NodePointer node = tree_.find_node(key.second).value_or(nullptr);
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
