#include "clickhouse/agent/reload_monitor.h"

#include "base/units.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kRefreshInterval = 5s;

}  // namespace

std::optional<HealthProblem> find_reload_problem(
    const std::vector<filesystem::UnloadedTable>& unloaded_tables,
    const AttachedTables& attached_tables) {
  std::vector<std::string> descriptions;
  for (const auto& [uuid, has_refused_write] : unloaded_tables) {
    if (const auto attached = attached_tables.find(uuid); attached != attached_tables.end()) {
      descriptions.push_back("table=" + attached->second);
    } else if (has_refused_write) {
      descriptions.push_back("uuid=" + uuid);
    }
  }
  if (descriptions.empty()) return std::nullopt;
  return HealthProblem{
      Severity::critical, "clickhouse_reload_needed",
      fmt::format("ClickHouse cannot write to {}, such as {}, because it has not loaded the pool's "
                  "current state; restart ClickHouse",
                  format_count(descriptions.size(), "table"), std::ranges::min(descriptions))};
}

std::optional<HealthProblem> ReloadMonitor::find_problem(
    const std::vector<filesystem::UnloadedTable>& unloaded_tables) {
  if (unloaded_tables.empty()) {
    attached_tables_.clear();
  } else if (runtime_.get_time() >= next_refresh_time_) {
    next_refresh_time_ = kNoDeadline;
    runtime_.spawn(refresh_attached_tables());
  }
  return find_reload_problem(unloaded_tables, attached_tables_);
}

std::set<std::string> ReloadMonitor::list_used_uuids(
    const std::vector<filesystem::UnloadedTable>& unloaded_tables) const {
  std::set<std::string> uuids;
  for (const auto& [uuid, has_refused_write] : unloaded_tables) {
    if (has_refused_write || attached_tables_.contains(uuid)) uuids.insert(uuid);
  }
  return uuids;
}

// A TableProxy loads its table at the first use. The SchemaAgent reports a failing ClickHouse.
Task<> ReloadMonitor::refresh_attached_tables() {
  const std::string output =
      (co_await connection_.run_statement(
           "SELECT uuid, concat(database, '.', name) FROM system.tables WHERE database IN "
           "(SELECT name FROM system.databases WHERE engine = 'Atomic') AND engine != 'TableProxy' "
           "FORMAT TSV"))
          .value_or("");
  attached_tables_.clear();
  if (const auto rows = parse_rows<std::string, std::string>(output)) {
    for (const auto& [uuid, name] : *rows) attached_tables_.emplace(uuid, name);
  }
  next_refresh_time_ = runtime_.get_time() + kRefreshInterval;
}

}  // namespace blobpool::clickhouse
