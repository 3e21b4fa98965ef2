#include "clickhouse/agent/running_queries.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "base/units.h"

namespace blobpool::clickhouse {
namespace {

// Only a query's outermost SELECT counts QueryPipelineBuildMicroseconds, at the end of the
// planning; but so does a nested statement, such as the load of a dictionary.
constexpr std::string_view kQueryListing = R"(SELECT hex(query_id), toUInt64(elapsed * 1000),
multiIf(query_id = queryID(), 'listing',
  ProfileEvents['QueryPipelineBuildMicroseconds'] > 0 AND ProfileEvents['Query'] <= 1, 'executing',
  is_insert AND positionCaseInsensitive(query, 'select') = 0 AND
    ProfileEvents['ScalarSubqueriesCacheMiss'] = 0, 'executing',
  ProfileEvents['RWLockAcquiredReadLocks'] = 0, 'resolving', 'planning'),
query_kind IN ('Insert', 'AsyncInsertFlush') AS is_insert, hex(concat(query, toString(Settings)))
FROM system.processes
WHERE query_id = queryID() OR NOT ({} OR query_kind IN ('Alter', 'Backup', 'Check', 'Delete',
  'Drop', 'Exists', 'KillQuery', 'Optimize', 'Rename', 'Restore', 'Show', 'System'))
FORMAT TSV)";

constexpr std::string_view kProbePrefix = "EXPLAIN QUERY TREE SELECT 1 FROM ";

// In ClickHouse 26.7, the sixth frame tells a lookup by name from a lookup by UUID.
constexpr std::string_view kStackComparison = R"(SELECT hex(arrayJoin(groupArray(query_id)))
FROM system.stack_trace
WHERE thread_id IN (SELECT arrayJoin(thread_ids) FROM system.processes WHERE {0} OR query_id IN ({1}))
GROUP BY arraySlice(trace, 1, 8) AS frames
HAVING length(frames) = 8 AND max(query_id IN (SELECT query_id FROM system.processes WHERE {0}))
FORMAT TSV)";

std::string format_own_statement_condition(std::string_view prefix) {
  return fmt::format("(user = currentUser() AND startsWith(query, {}))",
                     quote_string(fmt::format("{}{}", kOwnStatementPrefix, prefix)));
}

}  // namespace

std::string format_as(const RunningQuery& query) {
  return fmt::format("query_id={:?}, which has run for {}", query.id, format_duration(query.age));
}

Task<Result<std::vector<RunningQuery>>> list_running_queries(Connection& connection) {
  CO_ASSIGN_OR_RETURN(const std::string output,
                      co_await connection.run_statement(
                          fmt::format(kQueryListing, format_own_statement_condition(""))));
  std::vector<RunningQuery> queries;
  for (const std::string_view line : absl::StrSplit(output, '\n', absl::SkipEmpty())) {
    const std::vector<std::string_view> fields = absl::StrSplit(line, '\t');
    RunningQuery query;
    std::int64_t milliseconds = 0;
    if (fields.size() != 5 || !absl::HexStringToBytes(fields[0], &query.id) ||
        !absl::SimpleAtoi(fields[1], &milliseconds) ||
        !absl::HexStringToBytes(fields[4], &query.text)) {
      co_return make_reply_error(line);
    }
    // ClickHouse lists its queries in the order of their start.
    if (fields[2] == "listing") break;
    query.age = std::chrono::milliseconds(milliseconds);
    if (fields[2] == "resolving") query.phase = QueryPhase::resolving;
    if (fields[2] == "executing") query.phase = QueryPhase::executing;
    query.is_insert = fields[3] == "1";
    queries.push_back(std::move(query));
  }
  co_return queries;
}

std::vector<std::string> make_probe_statements(const TableName& table,
                                               const std::vector<RunningQuery>& queries) {
  std::vector<std::string> statements{fmt::format("{}{}", kProbePrefix, table)};
  const auto uses_merge = [](const RunningQuery& query) { return query.text.contains("merge("); };
  if (std::ranges::any_of(queries, uses_merge)) {
    statements.push_back(fmt::format("{}merge({}, '^' || regexpQuoteMeta({}) || '$')", kProbePrefix,
                                     quote_string(table.database), quote_string(table.table)));
  }
  return statements;
}

Task<Result<std::set<std::string>>> match_probe_stacks(Connection& connection,
                                                       std::vector<RunningQuery> queries) {
  const auto ids =
      queries | std::views::transform(&RunningQuery::id) | std::views::transform(quote_string);
  CO_ASSIGN_OR_RETURN(
      const std::string output,
      co_await connection.run_statement(fmt::format(
          kStackComparison, format_own_statement_condition(kProbePrefix), fmt::join(ids, ", "))));
  std::set<std::string> matching_ids;
  for (const std::string_view line : absl::StrSplit(output, '\n', absl::SkipEmpty())) {
    std::string id;
    if (!absl::HexStringToBytes(line, &id)) co_return make_reply_error(line);
    matching_ids.insert(std::move(id));
  }
  co_return matching_ids;
}

}  // namespace blobpool::clickhouse
