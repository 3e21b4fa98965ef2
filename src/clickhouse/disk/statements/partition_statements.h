#pragma once

#include "clickhouse/disk/file_system_types.h"
#include "clickhouse/disk/statements/staging_name.h"

namespace blobpool::clickhouse {

/// TRUNCATE, and DROP, DETACH, ATTACH, REPLACE and MOVE PARTITION. One thread stages all parts of
/// such a statement, and then publishes them in the same order. They are one commit group.
///
/// The group is complete when the part that the thread staged last is published or removed. That
/// part is always of the running statement, so the remains of a failed one never delay a commit.
///
/// ATTACH and MOVE PARTITION activate parts before their last rename, which so must not fail. Their
/// first rename therefore commits all their parts as *pending* refs, which no follower shows, and
/// which recovery publishes. If that rename fails, one transaction drops those again. Afterwards
/// the statement is never aborted: ClickHouse has shown a part, and a new writer may publish
/// others.
class PartitionStatements {
 public:
  PartitionStatements(Runtime& runtime, Journal& journal, Tree& tree, CommitGroups& groups)
      : runtime_(runtime),
        tree_(tree),
        groups_(groups),
        statements_(journal, "partition_statements"),
        moves_(journal, "partition_moves"),
        first_parts_(journal, "first_parts"),
        final_parts_(journal, "final_parts") {}

  void add_staged_part(Node& part, ThreadId thread, filesystem::UndoRecord undo);
  /// `part` stays in its group only if its statement has yet to publish another. Returns whether
  /// the rename must wait for the commit of pending refs.
  bool observe_publication(Node& part, PartOrigin origin, ThreadId thread);
  /// Whether `part` is in an unfinished statement with pending refs.
  [[nodiscard]] bool is_pending(const Node& part) const;
  /// Applies the rename of a pending part whose table has been handed over, without a commit.
  void rename_followed_part(Node& part, Node& directory, std::string_view name, ThreadId thread);
  /// Publishes the remaining parts of the statements that have a pending part in `directory` and
  /// are past their first rename, or of all with pending parts for nullptr. Call it before groups
  /// are aborted.
  void complete_pending_statements(const Node* directory);
  /// Returns nullopt unless is_pending().
  [[nodiscard]] std::optional<std::string> find_pending_name(const Node& part) const;
  /// Whether `part` is the last of such a statement, until the reply to its rename.
  [[nodiscard]] bool has_pending_refs(const Node& part) const {
    return final_parts_.contains(part.inode);
  }
  /// Call it for any other rename of a part, and before its removal.
  void release_part(Node& part);
  /// ATTACH PARTITION activates its parts one by one, so another job can derive the part `name` of
  /// `directory` from the first ones. They must then be committed before it.
  void release_covered_parts(const Node& directory, const PartName& name);

  /// Fails if a write to another part of the statement of `part` has failed, so that the statement
  /// fails before it has published any.
  [[nodiscard]] FileStatus check_publication(const Node& part) const;
  [[nodiscard]] bool has_open_statement(ThreadId thread) const;

  /// The directories of the tables that share a MOVE PARTITION with `directory`, until the reply to
  /// its last rename.
  [[nodiscard]] std::vector<NodePointer> list_move_partners(const Node& directory) const;
  void observe_reply(const Node& part) {
    moves_.erase(part.inode);
    first_parts_.erase(part.inode);
    final_parts_.erase(part.inode);
  }
  void reset_table(const Node& directory);

 private:
  struct Statement {
    CommitGroupId group = kNoCommitGroup;
    Inode last_staged_part = 0;
    bool is_publishing = false;
    bool has_pending_refs = false;
  };
  using Statements = JournaledMap<ThreadId, Statement>;

  /// Lets the next transaction have `part`, in place of those that it covers.
  void commit_part(Node& part);
  /// `first_part` has just got its name.
  void add_pending_refs(Statement& statement, Node& first_part);
  void complete_statement(Statements::const_iterator statement);

  Runtime& runtime_;
  Tree& tree_;
  CommitGroups& groups_;
  Statements statements_;
  /// Both directories of each MOVE PARTITION, by its last staged part.
  JournaledMap<Inode, std::pair<Inode, Inode>> moves_;
  /// Those whose renames wait for the commit of pending refs.
  JournaledMap<Inode, std::monostate> first_parts_;
  /// See has_pending_refs().
  JournaledMap<Inode, std::monostate> final_parts_;
};

}  // namespace blobpool::clickhouse
