#pragma once

#include "blobpool/member.h"
#include "clickhouse/disk/disk_layout.h"
#include "clickhouse/disk/placeholders.h"
#include "clickhouse/disk/statements/running_statement.h"

namespace blobpool::clickhouse {

/// A Buffer table acknowledges rows before it writes its destination. While this server cannot
/// write that, or it is absent and another member could create it, the Buffer table has a *guard*:
/// a materialized view that fails every INSERT. Use it on the mount's thread.
class BufferGuards {
 public:
  BufferGuards(const filesystem::PolicyContext& context, DiskLayout& layout,
               const Placeholders& placeholders, QueryRunner run_query)
      : runtime_(context.runtime),
        member_(context.member),
        contents_(context.contents),
        private_table_(context.private_table),
        layout_(layout),
        placeholders_(placeholders),
        run_query_(std::move(run_query)) {}

  /// From then on, adds and removes guards as the writers of the destinations change.
  void start_updates() { runtime_.spawn(run_updates()); }
  /// Adds the definitions of the guards for a ClickHouse that is about to load its databases.
  Task<FileStatus> add_initial_guards();
  /// Call it before `thread` renames `file` to `name` in `directory`. Attaches the guards that are
  /// needed afterwards, so that no INSERT precedes them.
  Task<FileStatus> prepare_rename(NodePointer file, NodePointer directory, std::string name,
                                  ThreadId thread);
  /// Call it before the reply to that rename. Removes the guards that it has made unnecessary.
  Task<> finish_rename(NodePointer file);
  void observe_failed_rename(ThreadId thread) { pending_renames_.erase(thread); }
  /// Guards and empties the Buffer tables that write one of `tables`, unless ClickHouse is down. A
  /// handover calls it before those tables refuse inserts, and again afterwards.
  Task<Status> flush_buffers(std::vector<std::string> tables);

 private:
  /// The files that names are about to have. A null one removes its name.
  using Definitions = std::map<TableName, NodePointer>;
  struct Buffer {
    TableName name;
    TableName guard_name;
    /// The pool table behind any further Buffer and Alias tables, of which there are `depth`.
    std::string destination;
    int depth = 0;
    /// Of the destination. nullopt if that has no readable definition.
    std::optional<std::string> destination_uuid;
  };
  struct Guard {
    /// An INSERT that has begun earlier can bypass it.
    TimePoint attach_time;
    /// Until then it stays for a handover that is about to begin or to be repeated.
    TimePoint retention_deadline = TimePoint::min();
  };
  struct PendingRename {
    NodePointer file;
    NodePointer old_directory;
    std::string old_name;
    /// The other file of an EXCHANGE, or null.
    NodePointer exchanged_file;
    Definitions definitions;
    bool affects_buffers = false;
  };

  Task<> run_updates();
  Task<Status> update_guards(bool removes_unused_guards);
  /// The same, but fails after `timeout`. The caller's statement holds the database's mutex, which
  /// a flush under `mutex_` needs.
  Task<Status> await_update(bool removes_unused_guards, Duration timeout);
  Task<Result<bool>> needs_guard(Buffer buffer);
  /// Is empty for an ALTER, and for the agent's renames.
  [[nodiscard]] Definitions list_changed_definitions(const PendingRename& rename,
                                                     const Node& directory,
                                                     std::string_view name) const;
  /// The outcomes of the pending renames: none, each, and all of them take effect.
  [[nodiscard]] std::vector<Definitions> list_outcomes() const;
  /// Returns an empty text unless `file`, which can be null, defines a Buffer table.
  Task<Result<std::string>> read_buffer_definition(NodePointer file, TableName name);
  /// Returns nullopt if the Buffer table with the definition `text` writes nothing, or a local or a
  /// Distributed table, as a follower can.
  Task<std::optional<Buffer>> resolve_destination(TableName name, std::string text,
                                                  const Definitions& outcome);
  /// The deepest first. A table occurs once for each outcome in which it exists.
  Task<Result<std::vector<Buffer>>> list_buffers();
  Task<Result<std::string>> read_definition(NodePointer file, TableName name);
  std::string generate_guard_uuid();
  Task<Status> attach_guard(Buffer buffer);
  Task<Status> flush_buffer(Buffer buffer);
  Task<Status> wait_for_earlier_inserts(TimePoint time);

  Runtime& runtime_;
  Member& member_;
  ContentStore& contents_;
  std::string private_table_;
  DiskLayout& layout_;
  const Placeholders& placeholders_;
  QueryRunner run_query_;
  Semaphore mutex_{runtime_, 1};
  std::map<TableName, Guard> guards_;
  std::map<ThreadId, PendingRename> pending_renames_;
  /// Every name that a Buffer table has had or has forwarded to. Complete once `has_listing_`.
  std::set<TableName> linked_names_;
  bool has_listing_ = false;
};

}  // namespace blobpool::clickhouse
