#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "clickhouse/agent/connection.h"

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
  /// Its pipeline may have finished, and its client does not use HTTP. A cancellation would then
  /// discard the unsent rows without an error.
  bool may_have_queued_rows = false;
};

/// Lets fmt print the ID and the age.
std::string format_as(const RunningQuery& query);

/// Returns the queries that started before this call's statement, but for the member's own and the
/// kinds that select no rows.
Task<Result<std::vector<RunningQuery>>> list_running_queries(Connection& connection);

/// Selects the rows of system.processes for the member's statements that start with `prefix`.
std::string format_own_statement_condition(std::string_view prefix);
/// Succeeds once each has ended or is marked as cancelled. Requires at least one ID.
Task<Status> kill_queries(Connection& connection, std::set<std::string> query_ids);

}  // namespace blobpool::clickhouse
