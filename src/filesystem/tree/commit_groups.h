#pragma once

#include <map>
#include <set>
#include <variant>
#include "filesystem/journal/journaled_map.h"
#include "filesystem/tree/tree.h"

namespace blobpool::filesystem {

struct RemoveEntry {};
struct RestoreEntry {
  Inode directory = 0;
  std::string name;
};
struct RestoreSize {
  std::uint64_t size = 0;
};
/// Reverts what a group has changed in one ref root.
using UndoRecord = std::variant<RemoveEntry, RestoreEntry, RestoreSize>;

enum class GroupOutcome : bool {
  /// The next transaction has the changes.
  complete,
  /// The changes are reverted in the tree.
  aborted,
};

/// A commit group has the ref roots that several calls change, and that must reach the pool
/// together or not at all. While it is open, their refs stay as they are, except for
/// commit_member(). No timer ends it.
///
/// Invariant: a node is a member of exactly the group that its
/// `commit_group` names.
class CommitGroups {
 public:
  CommitGroups(Journal& journal, Tree& tree);

  /// The group opens with its first member.
  CommitGroupId allocate_id() { return ++last_id_.get_mutable(); }
  /// A node that already is a member keeps its first record. It leaves any other group.
  void add_member(CommitGroupId id, Node& ref_root, UndoRecord undo);
  /// Call it before `file` is removed.
  void add_removal(CommitGroupId id, Node& file);
  /// Lets the next transaction have the changes of `node`, if it is a member of a group.
  void release_member(Node& node);
  /// The same, but `member` stays in its group, whose later changes are held back again.
  void commit_member(Node& member);
  /// Does nothing unless the group is open.
  void end_group(CommitGroupId id, GroupOutcome outcome);
  /// Ends every group that has a member in the subtree of `node`.
  void end_groups(Node& node, GroupOutcome outcome);
  void abort_all_groups();
  [[nodiscard]] bool is_open(CommitGroupId id) const { return !find_members(id).empty(); }
  /// In the order of their creation.
  [[nodiscard]] std::vector<NodePointer> list_members(CommitGroupId id) const;

 private:
  using Members = JournaledMap<std::pair<CommitGroupId, Inode>, UndoRecord>;

  [[nodiscard]] std::ranges::subrange<Members::const_iterator> find_members(
      CommitGroupId id) const {
    return {members_.get_map().lower_bound(std::pair(id, Inode())),
            members_.get_map().lower_bound(std::pair(id + 1, Inode()))};
  }
  void undo_change(Node& node, const UndoRecord& undo);

  Tree& tree_;
  Members members_;
  /// The removed members, which also count as open.
  std::set<NodePointer> removed_nodes_;
  Journaled<CommitGroupId> last_id_;
};

}  // namespace blobpool::filesystem
