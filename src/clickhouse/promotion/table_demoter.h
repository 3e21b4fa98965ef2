#pragma once

#include <ranges>

#include "clickhouse/promotion/handover_context.h"

namespace blobpool::clickhouse {

/// Unloads the writable tables that this member has handed over. Each is exchanged with a
/// follower's table, and keeps its parts until its last query has ended.
class TableDemoter {
 public:
  /// Attaches the follower's table under the name that it is given.
  using AttachFunction = std::function<Task<Status>(TableName)>;

  explicit TableDemoter(HandoverContext& context) : context_(context) {}

  /// Records that ClickHouse may still have the writable table of `definition`.
  void add_table(const TableName& name, TableRef definition) {
    tables_.try_emplace(name, std::move(definition));
  }
  [[nodiscard]] bool has_table(const TableName& name) const { return tables_.contains(name); }
  /// True from add_table() until set_table_read_only() or replace_table() has taken effect.
  [[nodiscard]] bool is_table_writable(const TableName& name) const {
    return has_table(name) && !tables_.at(name).is_read_only;
  }
  [[nodiscard]] auto list_tables() const { return std::views::keys(tables_); }

  /// Makes ClickHouse refuse every change of a MergeTree table whose replacement is pending. The
  /// mount cannot refuse a statement that finds nothing to change. Requires has_table().
  Task<Status> set_table_read_only(TableName name);
  /// Returns true if the follower's table now has the name. Otherwise `attach_replica` has not been
  /// called, and the caller attaches it. With an empty `attach_replica`, only removes the writable
  /// table. Requires has_table().
  Task<Result<bool>> replace_table(TableName name, AttachFunction attach_replica);
  /// Removes whatever has `swap_name`, in the background. `uuid` is that of the writable table.
  void start_unload(TableName swap_name, std::string uuid);
  /// Removes a table's entries from the mount once that has applied its handover, or `is_own`
  /// returns true. An unload before the handover has kept them.
  void start_release(TableName name, std::string uuid, std::function<bool()> is_own);
  /// True until the last query of a replaced table has ended. ClickHouse cannot load it before.
  [[nodiscard]] bool is_unloading(const std::string& uuid) const {
    return unloading_uuids_.contains(uuid);
  }
  [[nodiscard]] bool is_idle() const { return tables_.empty() && unloading_uuids_.empty(); }
  /// Grows with each table that ClickHouse has unloaded.
  [[nodiscard]] std::uint64_t get_unload_count() const { return unload_count_; }

 private:
  struct Table {
    TableRef definition;
    bool may_be_null_table = true;
    bool is_read_only = false;
    /// The exchanges that ClickHouse has refused.
    int failure_count = 0;
  };

  Task<Result<bool>> try_replacement(TableName name, std::string text, TableName swap_name,
                                     AttachFunction attach_replica);
  Task<Status> exchange_table(TableName name, std::string text, TableName swap_name,
                              AttachFunction attach_replica);
  Task<> unload_table(TableName swap_name, std::string uuid);
  Task<> release_table(TableName name, std::string uuid, std::function<bool()> is_own);
  /// Whether ClickHouse may still use the writable table `uuid`.
  [[nodiscard]] bool is_table_used(const std::string& uuid) const;

  HandoverContext& context_;
  std::map<TableName, Table> tables_;
  Condition tables_changed_{context_.runtime};
  std::multiset<std::string> unloading_uuids_;
  /// Those of `unloading_uuids_` that a query may still use.
  std::multiset<std::string> used_uuids_;
  std::uint64_t unload_count_ = 0;
  // Each DETACH occupies one of ClickHouse's query slots while it waits.
  Semaphore unload_slots_{context_.runtime, 32};
};

}  // namespace blobpool::clickhouse
