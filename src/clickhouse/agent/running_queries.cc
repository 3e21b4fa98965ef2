#include "clickhouse/agent/running_queries.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "base/units.h"
#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::string_view kIterationPattern = R"('(?i)\\brecursive\\b|\\bloop\\s*\\(')";

// A query takes a read lock on each table that it resolves. Only its outermost SELECT counts
// QueryPipelineBuildMicroseconds, at the end of the planning; but so does a nested statement, such
// as the load of a dictionary.
constexpr std::string_view kQueryListing = R"(SELECT hex(query_id), toUInt64(elapsed * 1000),
multiIf(ProfileEvents['RWLockAcquiredReadLocks'] = 0, 'unbound',
  ProfileEvents['QueryPipelineBuildMicroseconds'] > 0 AND ProfileEvents['Query'] <= 1, 'executing',
  is_insert AND positionCaseInsensitive(query, 'select') = 0 AND
    ProfileEvents['ScalarSubqueriesCacheMiss'] = 0, 'executing',
  'planning'),
query_kind IN ('Insert', 'AsyncInsertFlush') AS is_insert, match(query, {})
FROM system.processes
WHERE query_kind NOT IN ('Alter', 'Backup', 'Check', 'Delete', 'Drop', 'KillQuery', 'Optimize',
  'Rename', 'Restore', 'System') AND NOT (user = currentUser() AND startsWith(query, {}))
FORMAT TSV)";

constexpr std::string_view kViewListing =
    R"(SELECT hex(name), hex(as_select), engine, match(as_select, {}) FROM system.tables
WHERE database IN (SELECT name FROM system.databases WHERE engine IN ('Atomic', 'Memory', 'Overlay')
  AND lower(name) NOT IN ('system', 'information_schema'))
  AND engine IN ('View', 'MaterializedView', 'Alias', 'Buffer', 'Distributed', 'Merge')
FORMAT TSV)";

struct View {
  std::string name;
  /// Empty for an engine that forwards reads.
  std::string query;
  ViewUsage usage;
};

/// Can return true for a `name` that `query` does not use.
bool can_refer_to(std::string_view query, std::string_view name) {
  const auto is_escaped = [](unsigned char byte) {
    return byte < ' ' || byte == '\\' || byte == '`' || byte == '\'';
  };
  return query.empty() || query.contains(name) || query.contains("merge(") ||
         std::ranges::any_of(name, is_escaped);
}

}  // namespace

std::string format_as(const RunningQuery& query) {
  return fmt::format("query_id={:?}, which has run for {}", query.id, format_duration(query.age));
}

bool can_read_table_name(const RunningQuery& query, const ViewUsage& usage) {
  if (query.phase == QueryPhase::unbound) return false;
  return query.phase == QueryPhase::planning || query.is_iterative || usage.has_iterative_view ||
         (query.is_insert && usage.has_materialized_view);
}

Task<Result<std::vector<RunningQuery>>> list_running_queries(Connection& connection) {
  CO_ASSIGN_OR_RETURN(const std::string output,
                      co_await connection.run_statement(fmt::format(
                          kQueryListing, kIterationPattern, quote_string(kOwnStatementPrefix))));
  std::vector<RunningQuery> queries;
  for (const std::string_view line : absl::StrSplit(output, '\n', absl::SkipEmpty())) {
    const std::vector<std::string_view> fields = absl::StrSplit(line, '\t');
    RunningQuery& query = queries.emplace_back();
    std::int64_t milliseconds = 0;
    if (fields.size() != 5 || !absl::HexStringToBytes(fields[0], &query.id) ||
        !absl::SimpleAtoi(fields[1], &milliseconds)) {
      co_return make_reply_error(line);
    }
    query.age = std::chrono::milliseconds(milliseconds);
    if (fields[2] == "unbound") query.phase = QueryPhase::unbound;
    if (fields[2] == "executing") query.phase = QueryPhase::executing;
    query.is_insert = fields[3] == "1";
    query.is_iterative = fields[4] == "1";
  }
  co_return queries;
}

Task<Result<ViewUsage>> fetch_view_usage(Connection& connection, std::string table) {
  CO_ASSIGN_OR_RETURN(const std::string output, co_await connection.run_statement(
                                                    fmt::format(kViewListing, kIterationPattern)));
  std::vector<View> views;
  for (const std::string_view line : absl::StrSplit(output, '\n', absl::SkipEmpty())) {
    const std::vector<std::string_view> fields = absl::StrSplit(line, '\t');
    View& view = views.emplace_back();
    if (fields.size() != 4 || !absl::HexStringToBytes(fields[0], &view.name) ||
        !absl::HexStringToBytes(fields[1], &view.query)) {
      co_return make_reply_error(line);
    }
    view.usage = {fields[2] == "MaterializedView", fields[3] == "1"};
  }

  ViewUsage usage{false, false};
  std::vector<std::string> names{std::move(table)};
  while (!names.empty()) {
    const std::string name = std::move(names.back());
    names.pop_back();
    std::erase_if(views, [&](const View& view) {
      if (!can_refer_to(view.query, name)) return false;
      usage.has_materialized_view |= view.usage.has_materialized_view;
      usage.has_iterative_view |= view.usage.has_iterative_view;
      names.push_back(view.name);
      return true;
    });
  }
  co_return usage;
}

// ClickHouse sends each thread a signal, and waits for its handler.
Task<Status> schedule_query_threads(Connection& connection, std::vector<std::string> query_ids) {
  CO_RETURN_IF_ERROR(co_await connection.run_statement(
      fmt::format("SELECT query_id FROM system.stack_trace WHERE thread_id IN (SELECT "
                  "arrayJoin(thread_ids) FROM system.processes WHERE query_id IN ({})) FORMAT Null",
                  fmt::join(query_ids | std::views::transform(quote_string), ", "))));
  co_return Status();
}

}  // namespace blobpool::clickhouse
