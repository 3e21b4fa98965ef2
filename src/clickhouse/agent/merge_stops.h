#pragma once

#include <map>

#include "base/concurrency.h"
#include "blobpool/problem.h"
#include "clickhouse/agent/connection.h"

namespace blobpool::clickhouse {

struct MergeStops {
  bool has_merge_stop = false;
  bool has_ttl_stop = false;

  friend bool operator==(const MergeStops&, const MergeStops&) = default;
};

/// The effect of the clients' SYSTEM STOP MERGES and SYSTEM STOP TTL MERGES. A stop moves with a
/// renamed table, and a new table has none.
class MergeStopHistory {
 public:
  /// Call it in the order of execution. ClickHouse has formatted `statement`, and `database` was
  /// the current one. Ignores an unrelated statement.
  void apply_statement(std::string_view statement, std::string_view database);
  [[nodiscard]] MergeStops get_stops(const TableName& name) const;

 private:
  void apply_system_statement(Tokens tokens, std::string_view database);

  /// For the tables that `table_stops_` lacks.
  MergeStops server_stops_;
  std::map<TableName, MergeStops> table_stops_;
};

/// ClickHouse keeps those stops in a table's instance, which a reload or a restore replaces, and
/// reports them nowhere. So they are repeated from system.query_log.
class MergeStopReplayer {
 public:
  MergeStopReplayer(Runtime& runtime, Connection& connection)
      : runtime_(runtime), connection_(connection) {}

  /// Call it once the new instance has `name`. Without a query log, it stops the TTL merges of a
  /// table that `has_ttl`, because they could delete rows that a client has retained.
  Task<Status> replay_stops(TableName name, bool has_ttl);
  /// Reports the expired rows that such a stop retains.
  [[nodiscard]] std::optional<HealthProblem> find_problem() const;

 private:
  /// Afterwards `history_` has every statement that ended before this call.
  Task<Status> update_history();
  /// Fails with a permanent error if the log is absent or does not record statements.
  Task<Result<MergeStopHistory>> fetch_history();
  Task<Status> send_stop(std::string_view merge_kind, TableName name);
  /// Runs while `unrequested_stops_` has a table.
  Task<> poll_expired_rows();
  Task<Status> update_expiry_times();

  Runtime& runtime_;
  Connection& connection_;
  Semaphore fetch_mutex_{runtime_, 1};
  Result<MergeStopHistory> history_;
  TimePoint history_time_ = TimePoint::min();
  /// The tables whose TTL merges were stopped for lack of a query log. Each has the Unix time at
  /// which its first row expired, or 0 until then.
  std::map<TableName, std::uint64_t> unrequested_stops_;
  bool is_polling_ = false;
};

/// Whether `text` defines a MergeTree table that has a TTL, also of a column.
bool has_merge_tree_ttl(std::string_view text);

}  // namespace blobpool::clickhouse
