#pragma once

#include "clickhouse/reconciler/table_registry.h"

namespace blobpool::clickhouse {

/// The statements that unload a writable instance. It is exchanged with a follower's table, and
/// keeps its parts until its last query has ended.
class DemotionExecutor {
 public:
  /// Attaches the follower's table under the name that it is given.
  using AttachFunction = std::function<Task<Status>(TableName)>;

  DemotionExecutor(HandoverContext& context, TableRegistry& registry)
      : context_(context), registry_(registry) {}

  /// Records that ClickHouse may still have the writable instance of `definition`.
  void begin_demotion(const TableName& name, TableRef definition);
  [[nodiscard]] std::vector<TableName> list_tables() const;

  /// Makes ClickHouse refuse every change of a MergeTree table whose replacement is pending. The
  /// mount cannot refuse a statement that finds nothing to change. Requires a demotion.
  Task<Status> set_table_read_only(TableName name);
  /// Returns true if the follower's table now has the name. Otherwise `attach_replica` has not been
  /// called, and the caller attaches it. With an empty `attach_replica`, only removes the writable
  /// table. Requires a demotion.
  Task<Result<bool>> replace_table(TableName name, AttachFunction attach_replica);
  /// Removes whatever has `swap_name`, in the background. `uuid` is that of the writable table.
  void start_unload(TableName swap_name, std::string uuid);
  /// Removes a table's entries from the mount once that has applied its handover, or the table is
  /// own again. An unload before the handover has kept them.
  void start_release(TableName name, std::string uuid);
  /// Grows with each table that ClickHouse has unloaded.
  [[nodiscard]] std::uint64_t get_unload_count() const { return unload_count_; }

  /// Cancels the queries that have kept an own table without a writer for too long, by holding its
  /// previous instance. Call it periodically.
  Task<Status> cancel_blocking_queries();
  /// Returns the query that last held the previous instance of `pool_table`, or nullptr.
  [[nodiscard]] const RunningQuery* find_blocking_query(const std::string& pool_table) const;

 private:
  struct DemotedTable {
    TableName name;
    TableRef definition;
    /// The exchanges that ClickHouse has refused.
    int failure_count = 0;
  };
  struct UsedInstance {
    std::size_t unload_count = 0;
    /// No later query can hold it.
    TimePoint replacement_time;
    /// Its name before the replacement, unless an earlier process has replaced it.
    std::string table;
  };
  struct BlockedTable {
    TimePoint start_time;
    std::optional<RunningQuery> query;
  };

  DemotedTable& get_table(const TableName& name) { return tables_.at(make_pool_table_name(name)); }
  Task<> wait_for_related_tables(TableName name, std::string text);
  Task<Result<bool>> try_replacement(TableName name, std::string text, TableName swap_name,
                                     AttachFunction attach_replica);
  Task<Status> exchange_table(TableName name, std::string text, TableName swap_name,
                              AttachFunction attach_replica);
  Task<> unload_table(TableName swap_name, std::string uuid);
  Task<> release_table(TableName name, std::string uuid);
  /// Whether ClickHouse may still use the writable table `uuid`.
  [[nodiscard]] bool is_table_used(const std::string& uuid) const;

  HandoverContext& context_;
  TableRegistry& registry_;
  /// By pool table, like `blocked_tables_`.
  std::map<std::string, DemotedTable> tables_;
  std::map<std::string, BlockedTable> blocked_tables_;
  /// By UUID, the unloading instances that a query may still hold.
  std::map<std::string, UsedInstance> used_instances_;
  std::uint64_t unload_count_ = 0;
  // Each DETACH occupies one of ClickHouse's query slots while it waits.
  Semaphore unload_slots_{context_.runtime, 32};
};

}  // namespace blobpool::clickhouse
