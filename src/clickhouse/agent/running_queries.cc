#include "clickhouse/agent/running_queries.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/errors.h"
#include "base/units.h"
#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {
namespace {

// Only a query's outermost SELECT counts QueryPipelineBuildMicroseconds, at the end of the
// planning; but so does a nested statement, such as the load of a dictionary. A plain INSERT that
// has not locked its table has not resolved any view.
constexpr std::string_view kQueryListing = R"(SELECT hex(query_id), toUInt64(elapsed * 1000),
multiIf(query_id = queryID(), 'listing',
  ProfileEvents['QueryPipelineBuildMicroseconds'] > 0 AND ProfileEvents['Query'] <= 1, 'executing',
  ((query_kind IN ('Insert', 'AsyncInsertFlush') AS is_insert) AND
    positionCaseInsensitive(query, 'select') = 0 AND
    ProfileEvents['ScalarSubqueriesCacheMiss'] = 0 AS is_plain_insert), 'executing',
  ProfileEvents['RWLockAcquiredReadLocks'] = 0 AS has_no_table, 'resolving', 'planning'),
is_insert AND NOT (is_plain_insert AND has_no_table), hex(concat(query, toString(Settings)))
FROM system.processes
WHERE query_id = queryID() OR NOT ({} OR query_kind IN ('Alter', 'Backup', 'Check', 'Delete',
  'Drop', 'Exists', 'KillQuery', 'Optimize', 'Rename', 'Restore', 'Show', 'System'))
FORMAT TSV)";

}  // namespace

std::string format_own_statement_condition(std::string_view prefix) {
  return fmt::format("(user = currentUser() AND startsWith(query, {}))",
                     quote_string(fmt::format("{}{}", kOwnStatementPrefix, prefix)));
}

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

}  // namespace blobpool::clickhouse
