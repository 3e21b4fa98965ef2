#pragma once

#include "clickhouse/agent/schema_agent.h"
#include "clickhouse/promotion/clickhouse_engine.h"

namespace blobpool::clickhouse {

/// Finds out whether ClickHouse answers, for the readiness checks and for failovers. Its statement
/// uses no table, so an outage of the store does not delay it. Use it on the runtime's executor.
class ServerMonitor {
 public:
  ServerMonitor(Runtime& runtime, Connection& connection, SchemaAgent& agent,
                ClickHouseEngine& engine)
      : runtime_(runtime), connection_(connection), agent_(agent), engine_(engine) {}

  /// Starts the tasks that keep the state of `engine` current.
  void start();

  [[nodiscard]] Status check_answering() const;
  /// Fails unless ClickHouse answers, and its followed tables satisfy `check`.
  Task<Status> check_readable(ReadCheck check);
  /// Returns the UUID of `pool_table` if ClickHouse answers, and has it as a writable table.
  Task<Result<std::string>> find_writable_uuid(std::string pool_table);

 private:
  Task<> probe_server();
  Task<> publish_state();
  Task<> refresh_detached_tables();

  Runtime& runtime_;
  Connection& connection_;
  SchemaAgent& agent_;
  ClickHouseEngine& engine_;
  /// Absent until ClickHouse first answers.
  std::optional<TimePoint> answer_time_;
  bool has_last_probe_failed_ = false;
  /// The UUID and the pool table of each. The mount does not see a DETACH that is not permanent.
  std::set<std::pair<std::string, std::string>> detached_tables_;
  TimePoint next_refresh_time_;
};

}  // namespace blobpool::clickhouse
