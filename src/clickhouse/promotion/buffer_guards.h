#pragma once

#include "blobpool/member.h"
#include "clickhouse/disk/disk_layout.h"
#include "clickhouse/disk/statements/running_statement.h"

namespace blobpool::clickhouse {

/// A Buffer table acknowledges rows before it writes its destination. While this server cannot
/// write that, the Buffer table has a *guard*: a materialized view that fails every INSERT. Use it
/// on the mount's thread.
class BufferGuards {
 public:
  BufferGuards(const filesystem::PolicyContext& context, const DiskLayout& layout,
               QueryRunner run_query)
      : runtime_(context.runtime),
        member_(context.member),
        contents_(context.contents),
        layout_(layout),
        run_query_(std::move(run_query)) {}

  /// From then on, adds and removes guards as the writers of the destinations change.
  void start_updates() { runtime_.spawn(run_updates()); }
  /// Call it before `file` is renamed to `name` in `directory`. If that gives a Buffer table a name
  /// which needs a guard, attaches the guard, so that no INSERT precedes it.
  Task<FileStatus> guard_new_name(NodePointer file, NodePointer directory, std::string name);
  /// Guards and empties the Buffer tables that write one of `tables`, unless ClickHouse is down. A
  /// handover calls it before those tables refuse inserts, and again afterwards.
  Task<Status> flush_buffers(std::vector<std::string> tables);

 private:
  struct Buffer {
    TableName name;
    TableName guard_name;
    /// The pool table behind any further Buffer and Alias tables, of which there are `depth`.
    std::string destination;
    int depth = 0;
  };
  struct Guard {
    /// An INSERT that has begun earlier can bypass it.
    TimePoint attach_time;
    /// Until then it stays for a handover that is about to begin or to be repeated.
    TimePoint retention_deadline = TimePoint::min();
    /// Until then it stays for a table that is about to get its name.
    TimePoint rename_deadline = TimePoint::min();
  };

  Task<> run_updates();
  Task<Status> update_guards();
  /// Returns nullopt unless `file` defines a Buffer table, and also if that writes a local or a
  /// Distributed table, as a follower can.
  Task<Result<std::optional<Buffer>>> find_buffer(NodePointer file, TableName name);
  /// The deepest first.
  Task<Result<std::vector<Buffer>>> list_buffers();
  /// Returns an empty text if `file` is null.
  Task<Result<std::string>> read_definition(const Node* file, TableName name);
  Task<Status> guard_table(NodePointer file, TableName name);
  Task<Status> attach_early_guard(Buffer buffer);
  Task<Status> attach_guard(Buffer buffer);
  Task<Status> flush_buffer(Buffer buffer);
  Task<Status> wait_for_earlier_inserts(TimePoint time);

  Runtime& runtime_;
  Member& member_;
  ContentStore& contents_;
  const DiskLayout& layout_;
  QueryRunner run_query_;
  Semaphore mutex_{runtime_, 1};
  std::map<TableName, Guard> guards_;
};

}  // namespace blobpool::clickhouse
