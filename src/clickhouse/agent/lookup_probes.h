#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "clickhouse/agent/running_queries.h"
#include "clickhouse/sql/sql.h"

// ClickHouse resolves a table's name in two lookups, which both take the database's mutex. A query
// that waits in the first, by name, has no table yet. One that waits in the second, by UUID, holds
// the table. Only their call stacks differ. The binary may have no symbols, so the agent compares
// them with the stacks of its own statements, the *probes*, which it sends while the mutex is held.

namespace blobpool::clickhouse {

enum class Probe : std::uint8_t {
  none,
  /// These two make the first lookup, from different callers.
  select,
  describe,
  /// It takes the mutex in another function.
  exists,
  /// It lists the database's tables.
  merge,
};

struct CallStack {
  std::string query_id;
  Probe probe = Probe::none;
  /// The innermost is the first.
  std::vector<std::string> frames;
};

/// Returns the probes that are needed to locate `queries`.
std::vector<std::string> make_probe_statements(const TableName& table,
                                               const std::vector<RunningQuery>& queries);
/// Returns the stacks of `queries` and of the running probes.
Task<Result<std::vector<CallStack>>> fetch_call_stacks(Connection& connection,
                                                       std::vector<RunningQuery> queries);
/// Returns the IDs of the queries that wait before they have a table. Returns none unless the
/// probes' stacks tell the callers of the mutex apart.
std::set<std::string> find_first_lookups(std::span<const CallStack> stacks);

}  // namespace blobpool::clickhouse
