#pragma once

#include <map>
#include <set>

#include "clickhouse/disk/disk_layout.h"

namespace blobpool::clickhouse {

/// Keeps a ClickHouse that has just started from answering without its followed tables.
///
/// Each followed table that has no definition on the disk gets a *placeholder*: a view or
/// dictionary whose every query fails. ClickHouse loads it before it serves, and the agent
/// exchanges it with the table.
class Placeholders {
 public:
  Placeholders(const filesystem::PolicyContext& context, DiskLayout& layout, bool has_agent)
      : runtime_(context.runtime),
        member_(context.member),
        tree_(context.tree),
        layout_(layout),
        find_process_(context.find_process),
        has_agent_(has_agent),
        server_(context.journal, "server_start") {}

  /// As in Policy.
  void observe_ref_change(const VisibleChange& change);
  void observe_creation(const Node& node, ThreadId thread);
  /// Adds the placeholders if this listing begins the load of a server's databases.
  void observe_listing(const Node& directory, ThreadId thread);
  /// Delays a starting server's load of a table that is changing its writer. The load may write,
  /// and any error fails the whole start.
  Task<> wait_for_handover(NodePointer file);

  /// Whether `thread` belongs to a ClickHouse that has completed its start.
  [[nodiscard]] bool is_started_server(ThreadId thread) const {
    return !server_->is_starting && find_process_(thread) == server_->listing_process;
  }
  /// Call it once ClickHouse has answered, and so reads no further definition.
  void end_server_start();
  /// Returns an empty string unless `name` has a placeholder's file.
  [[nodiscard]] std::string find_placeholder_uuid(const TableName& name) const;
  /// Does nothing unless `name` has a placeholder's file, which would fail an ATTACH.
  void remove_placeholder(const TableName& name);

 private:
  struct Table {
    /// Of a dictionary's placeholder, all that follows the UUID. Otherwise empty.
    std::string dictionary_clauses;
  };
  struct Server {
    /// The last process that has written a disk check. Only ClickHouse does that.
    ProcessId checking_process = filesystem::kExitedProcess;
    /// The last process that has got placeholders.
    ProcessId listing_process = filesystem::kExitedProcess;
    bool is_starting = false;
  };

  void add_placeholder(const TableName& name, const Table& table);

  Runtime& runtime_;
  Member& member_;
  Tree& tree_;
  DiskLayout& layout_;
  ProcessFinder find_process_;
  bool has_agent_;
  Journaled<Server> server_;
  /// Set by the first wait_for_handover() of a start that has to wait.
  TimePoint handover_deadline_ = kNoDeadline;
  /// After a resume, the feed's first listing fills both again.
  std::map<TableName, Table> followed_tables_;
  std::set<TableName> detached_tables_;
};

}  // namespace blobpool::clickhouse
