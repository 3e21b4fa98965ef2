#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "clickhouse/agent/connection.h"
#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {

/// ClickHouse looks up row policies, grants and filters by a table's current name while it plans a
/// query, and not while it executes the plan.
enum class QueryPhase : std::uint8_t {
  planning,
  /// It is planning, and has locked no table yet.
  resolving,
  executing,
};

struct RunningQuery {
  std::string id;
  Duration age{};
  QueryPhase phase = QueryPhase::planning;
  bool is_insert = false;
  /// The statement and its settings.
  std::string text;
};

/// Lets fmt print the ID and the age.
std::string format_as(const RunningQuery& query);

/// Returns the queries that started before this call's statement, but for the member's own and the
/// kinds that select no rows.
Task<Result<std::vector<RunningQuery>>> list_running_queries(Connection& connection);

/// Returns statements that look `table` up by its name, as `queries` may.
std::vector<std::string> make_probe_statements(const TableName& table,
                                               const std::vector<RunningQuery>& queries);
/// Returns the IDs of those `queries` that wait in the same call stack as a running probe.
Task<Result<std::set<std::string>>> match_probe_stacks(Connection& connection,
                                                       std::vector<RunningQuery> queries);

}  // namespace blobpool::clickhouse
