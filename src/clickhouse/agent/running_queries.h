#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "clickhouse/agent/connection.h"

namespace blobpool::clickhouse {

/// ClickHouse looks up row policies, grants and filters by a table's current name while it plans a
/// query, and not while it executes the plan.
enum class QueryPhase : std::uint8_t {
  /// It has not resolved any table.
  unbound,
  planning,
  executing,
};

struct RunningQuery {
  std::string id;
  Duration age{};
  QueryPhase phase = QueryPhase::planning;
  /// It plans the query of each materialized view for each block.
  bool is_insert = false;
  /// It plans each iteration of a recursive CTE, or of loop().
  bool is_iterative = false;
};

/// Lets fmt print the ID and the age.
std::string format_as(const RunningQuery& query);

/// How views make executing queries plan a read of one table.
struct ViewUsage {
  bool has_materialized_view = true;
  bool has_iterative_view = true;
};

/// Whether `query` may hold a table with `usage`, and still read that table's name.
bool can_read_table_name(const RunningQuery& query, const ViewUsage& usage);

/// Leaves out the member's own statements, and the kinds that select no rows.
Task<Result<std::vector<RunningQuery>>> list_running_queries(Connection& connection);

/// `table` is the name without its database.
Task<Result<ViewUsage>> fetch_view_usage(Connection& connection, std::string table);

/// Returns once the threads of the running `query_ids` have been scheduled.
Task<Status> schedule_query_threads(Connection& connection, std::vector<std::string> query_ids);

}  // namespace blobpool::clickhouse
