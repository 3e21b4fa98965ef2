#include "clickhouse/agent/running_queries.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <span>

#include "base/errors.h"
#include "base/units.h"
#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {
namespace {

// A database is blocked while this runs, and any expression would double its duration.
constexpr const char* kQueryListing =
    "SELECT query_id, queryID(), user, elapsed, query_kind, query, Settings, ProfileEvents, "
    "interface FROM system.processes SETTINGS max_threads = 1 FORMAT TSV";
constexpr int kHttpInterface = 2;
constexpr auto kKindsWithoutRows = std::to_array<std::string_view>(
    {"Alter", "Backup", "Check", "Delete", "Drop", "Exists", "KillQuery", "Optimize", "Rename",
     "Restore", "Show", "System"});

struct Process {
  std::string id;
  bool is_listing = false;
  std::string_view user;
  double elapsed_seconds = 0;
  std::string_view kind;
  std::string statement;
  /// Both are maps in the form {'name':value}. Events that have not occurred are absent.
  std::string_view settings;
  std::string_view events;
  int interface = 0;

  [[nodiscard]] bool has_event(std::string_view name) const {
    return events.contains(fmt::format("'{}':", name));
  }
};

/// A table is as safe in the role of a target with a SELECT as without.
std::string_view remove_insert_target(std::string_view statement) {
  constexpr std::string_view kPrefix = "INSERT INTO ";
  if (!absl::StartsWithIgnoreCase(statement, kPrefix)) return statement;
  const auto is_in_name = [](unsigned char byte) {
    return absl::ascii_isalnum(byte) || byte == '_' || byte == '.';
  };
  statement.remove_prefix(kPrefix.size());
  return {std::ranges::find_if_not(statement, is_in_name), statement.end()};
}

// Only a query's outermost SELECT counts QueryPipelineBuildMicroseconds, at the end of the
// planning; but so does a nested statement, such as the load of a dictionary. A plain INSERT that
// has not locked its table has not resolved any view.
RunningQuery describe_query(const Process& process) {
  const bool is_insert = process.kind == "Insert" || process.kind == "AsyncInsertFlush";
  const bool is_plain_insert = is_insert &&
                               !absl::StrContainsIgnoreCase(process.statement, "select") &&
                               !process.has_event("ScalarSubqueriesCacheMiss");
  const bool has_nested_statement = process.has_event("Query") &&
                                    !process.events.contains("'Query':1,") &&
                                    !process.events.contains("'Query':1}");
  const bool has_table = process.has_event("RWLockAcquiredReadLocks");
  QueryPhase phase = has_table ? QueryPhase::planning : QueryPhase::resolving;
  if (is_plain_insert ||
      (process.has_event("QueryPipelineBuildMicroseconds") && !has_nested_statement))
    phase = QueryPhase::executing;
  return {
      process.id,
      std::chrono::floor<std::chrono::milliseconds>(from_seconds(process.elapsed_seconds)),
      phase,
      is_insert && (!is_plain_insert || has_table),
      fmt::format("{}{}", remove_insert_target(process.statement), process.settings),
      process.interface != kHttpInterface && process.has_event("QueryPipelineBuildMicroseconds")};
}

}  // namespace

std::string format_own_statement_condition(std::string_view prefix) {
  return fmt::format("(user = currentUser() AND startsWith(query, {}))",
                     quote_string(fmt::format("{}{}", kOwnStatementPrefix, prefix)));
}

std::string format_as(const RunningQuery& query) {
  return fmt::format("query_id={:?}, which has run for {}", query.id, format_duration(query.age));
}

Task<Result<std::vector<RunningQuery>>> list_running_queries(Connection& connection) {
  CO_ASSIGN_OR_RETURN(const std::string output, co_await connection.run_statement(kQueryListing));
  CO_ASSIGN_OR_RETURN(
      auto rows, (parse_rows<std::string, std::string, std::string_view, double, std::string_view,
                             std::string, std::string_view, std::string_view, int>(output)));
  std::vector<Process> processes;
  for (auto& [id, listing_id, user, elapsed_seconds, kind, statement, settings, events, interface] :
       rows) {
    processes.push_back({id, id == listing_id, user, elapsed_seconds, kind, std::move(statement),
                         settings, events, interface});
  }
  // ClickHouse lists its queries in the order of their start.
  const auto listing = std::ranges::find_if(processes, &Process::is_listing);
  std::vector<RunningQuery> queries;
  for (const Process& process : std::span(processes.begin(), listing)) {
    const bool is_own = listing != processes.end() && process.user == listing->user &&
                        process.statement.starts_with(kOwnStatementPrefix);
    if (!is_own && !std::ranges::contains(kKindsWithoutRows, process.kind))
      queries.push_back(describe_query(process));
  }
  co_return queries;
}

Task<Status> kill_queries(Connection& connection, std::set<std::string> query_ids) {
  const std::string condition =
      fmt::format("NOT is_cancelled AND query_id IN ({})",
                  fmt::join(query_ids | std::views::transform(quote_string), ", "));
  CO_RETURN_IF_ERROR(
      co_await connection.run_statement(fmt::format("KILL QUERY WHERE {} ASYNC", condition)));
  // Without the privilege, KILL QUERY can skip other users' queries and succeed.
  CO_ASSIGN_OR_RETURN(const std::string remaining_ids,
                      co_await connection.run_statement(fmt::format(
                          "SELECT query_id FROM system.processes WHERE {} FORMAT TSV", condition)));
  if (!remaining_ids.empty()) {
    co_return make_error(ErrorCode::internal, "KILL QUERY has not cancelled query_id={:?}",
                         remaining_ids);
  }
  co_return Status();
}

}  // namespace blobpool::clickhouse
