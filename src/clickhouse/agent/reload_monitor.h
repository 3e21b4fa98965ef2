#pragma once

#include <map>

#include "base/runtime.h"
#include "blobpool/problem.h"
#include "clickhouse/agent/connection.h"
#include "filesystem/statistics.h"

namespace blobpool::clickhouse {

/// DATABASE.TABLE, by UUID.
using AttachedTables = std::map<std::string, std::string>;

/// Reports the unloaded tables that ClickHouse uses: those that it has attached, and those to which
/// the mount has refused a write.
std::optional<HealthProblem> find_reload_problem(
    const std::vector<filesystem::UnloadedTable>& unloaded_tables,
    const AttachedTables& attached_tables = {});

/// Finds that problem before the first INSERT fails. Use it on the runtime's executor.
class ReloadMonitor {
 public:
  ReloadMonitor(Runtime& runtime, Connection& connection)
      : runtime_(runtime), connection_(connection) {}

  /// Uses the last list of ClickHouse's tables, and refreshes that in the background.
  std::optional<HealthProblem> find_problem(
      const std::vector<filesystem::UnloadedTable>& unloaded_tables);
  /// Returns the UUIDs of the tables that find_problem() counts.
  [[nodiscard]] std::set<std::string> list_used_uuids(
      const std::vector<filesystem::UnloadedTable>& unloaded_tables) const;

 private:
  Task<> refresh_attached_tables();

  Runtime& runtime_;
  Connection& connection_;
  AttachedTables attached_tables_;
  TimePoint next_refresh_time_;
};

}  // namespace blobpool::clickhouse
