#include "clickhouse/agent/merge_stops.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>
#include <ranges>

#include "base/errors.h"
#include "base/log.h"
#include "clickhouse/sql/classifier.h"
#include "clickhouse/sql/rename_pairs.h"

namespace blobpool::clickhouse {
namespace {

// The clients' statements since the first stop in this process of ClickHouse.
// ClickHouse logs QueryStart after it has executed such a statement, and before it replies.
constexpr std::string_view kStatementListing = R"(WITH statements AS (
  SELECT query_start_time_microseconds AS start_time, current_database, query_kind, query
  FROM system.query_log
  WHERE event_date >= toDate(now() - uptime() - 1) AND event_time >= now() - uptime() - 1
    AND type IN ('QueryStart', 'QueryFinish') AND NOT startsWith(query, {0}))
SELECT hex(current_database), hex(ifNull(formatQuerySingleLineOrNull(query), '')) FROM (
  SELECT DISTINCT * FROM statements
  WHERE query_kind IN ('System', 'Create', 'Drop', 'Rename') AND start_time >= (
    SELECT minOrNull(start_time) FROM statements
    WHERE query_kind = 'System' AND match(query, '(?is)STOP.*MERGES')))
ORDER BY start_time FORMAT TSV)";

constexpr std::string_view kMarkerListing =
    "SELECT 1 FROM system.query_log WHERE event_date >= yesterday() AND event_time >= now() - 600 "
    "AND query_kind = 'Select' AND position(query, {}) > 0 LIMIT 1 FORMAT TSV";

// A failed flush drops its entries. ClickHouse counts those of all its logs together.
constexpr std::string_view kFailedFlushListing =
    "SELECT value FROM system.events WHERE event = 'SystemLogErrorOnFlush' AND value > 0 "
    "FORMAT TSV";

constexpr Duration kExpiryPollInterval = 2s;
constexpr std::string_view kExpiryListing =
    "SELECT hex(database), hex(table), toUInt32(min(delete_ttl_info_min)) FROM system.parts WHERE "
    "table IN ({}) AND active AND delete_ttl_info_min BETWEEN 1 AND now() "
    "GROUP BY database, table FORMAT TSV";

/// Removes `keywords` from the start of `tokens`, if they are there.
bool consume_keywords(Tokens& tokens, std::initializer_list<std::string_view> keywords) {
  if (tokens.size() < keywords.size() ||
      !std::ranges::equal(tokens.first(keywords.size()), keywords))
    return false;
  tokens = tokens.subspan(keywords.size());
  return true;
}

/// Returns the tables of which the statement `tokens` has certainly made or ended an instance.
std::vector<TableName> list_replaced_tables(Tokens tokens, std::string_view database) {
  const bool is_removal =
      consume_keywords(tokens, {"DROP"}) || consume_keywords(tokens, {"DETACH"});
  if (!is_removal && !consume_keywords(tokens, {"CREATE", "OR", "REPLACE"}) &&
      !consume_keywords(tokens, {"CREATE"}) && !consume_keywords(tokens, {"REPLACE"}))
    return {};
  if (!consume_keywords(tokens, {"TABLE"}) && !consume_keywords(tokens, {"VIEW"}) &&
      !consume_keywords(tokens, {"MATERIALIZED", "VIEW"}))
    return {};
  if (consume_keywords(tokens, {"IF", "NOT", "EXISTS"})) return {};
  consume_keywords(tokens, {"IF", "EXISTS"});
  consume_keywords(tokens, {"IF", "EMPTY"});
  std::vector<TableName> names;
  while (const std::optional<TableName> name = consume_table_name(tokens, database)) {
    names.push_back(*name);
    if (!is_removal || !consume_keywords(tokens, {","})) break;
  }
  return names;
}

}  // namespace

void MergeStopHistory::apply_statement(std::string_view statement, std::string_view database) {
  const auto token_list = split_tokens(statement).value_or(std::vector<std::string_view>());
  Tokens tokens = token_list;
  if (consume_keywords(tokens, {"SYSTEM"})) return apply_system_statement(tokens, database);
  for (const TableName& name : list_replaced_tables(tokens, database)) table_stops_[name] = {};
  if (consume_keywords(tokens, {"DROP", "DATABASE"})) {
    consume_keywords(tokens, {"IF", "EXISTS"});
    for (auto& [name, stops] : table_stops_) {
      if (!tokens.empty() && name.database == parse_identifier(tokens.front())) stops = {};
    }
  }
  for (const RenamePair& pair : parse_rename_pairs(statement, database)) {
    if (statement.starts_with("RENAME DATABASE")) {
      for (const auto& [name, stops] : auto(table_stops_)) {
        if (name.database != pair.source.table) continue;
        table_stops_[{pair.target.table, name.table}] = stops;
        table_stops_.erase(name);
      }
    } else if (!pair.has_if_exists || table_stops_.contains(pair.source)) {
      const MergeStops source_stops = get_stops(pair.source);
      table_stops_[pair.source] =
          statement.starts_with("EXCHANGE") ? get_stops(pair.target) : MergeStops();
      table_stops_[pair.target] = source_stops;
    }
  }
}

void MergeStopHistory::apply_system_statement(Tokens tokens, std::string_view database) {
  const bool is_stop = consume_keywords(tokens, {"STOP"});
  if (!is_stop && !consume_keywords(tokens, {"START"})) return;
  const auto flag =
      consume_keywords(tokens, {"TTL"}) ? &MergeStops::has_ttl_stop : &MergeStops::has_merge_stop;
  // A volume keeps its own stop, and each server logs its execution of ON CLUSTER separately.
  if (!consume_keywords(tokens, {"MERGES"}) || consume_keywords(tokens, {"ON"})) return;
  if (const std::optional<TableName> name = consume_table_name(tokens, database)) {
    table_stops_.try_emplace(*name, server_stops_).first->second.*flag = is_stop;
    return;
  }
  server_stops_.*flag = is_stop;
  for (MergeStops& stops : std::views::values(table_stops_)) stops.*flag = is_stop;
}

MergeStops MergeStopHistory::get_stops(const TableName& name) const {
  const auto entry = table_stops_.find(name);
  return entry == table_stops_.end() ? server_stops_ : entry->second;
}

Task<Status> MergeStopReplayer::replay_stops(TableName name, bool has_ttl) {
  CO_RETURN_IF_ERROR(co_await update_history());
  const MergeStops stops =
      history_ ? history_->get_stops(name) : MergeStops{.has_ttl_stop = has_ttl};
  if (!history_ && has_ttl) {
    log_event(LogLevel::warning, "clickhouse_ttl_merges_stopped",
              "table={0} was reloaded, and its earlier SYSTEM STOP statements are unknown; run "
              "SYSTEM START TTL MERGES {0}, and enable system.query_log: {1}",
              name, history_.error().message);
    unrequested_stops_[name] = 0;
    if (!std::exchange(is_polling_, true)) runtime_.spawn(poll_expired_rows());
  }
  if (stops.has_merge_stop) CO_RETURN_IF_ERROR(co_await send_stop("MERGES", name));
  if (stops.has_ttl_stop) CO_RETURN_IF_ERROR(co_await send_stop("TTL MERGES", name));
  co_return Status();
}

std::optional<HealthProblem> MergeStopReplayer::find_problem() const {
  for (const auto& [name, expiry_time] : unrequested_stops_) {
    if (expiry_time == 0) continue;
    return HealthProblem{
        Severity::warning, "clickhouse_ttl_merges_stopped",
        fmt::format("table={0} has expired rows, and the agent has stopped its TTL merges after a "
                    "reload; run SYSTEM START TTL MERGES {0}, and enable system.query_log",
                    name)};
  }
  return std::nullopt;
}

Task<> MergeStopReplayer::poll_expired_rows() {
  while (!unrequested_stops_.empty()) {
    co_await runtime_.sleep_for(kExpiryPollInterval);
    // The agent's other checks report a ClickHouse that does not answer.
    std::ignore = co_await update_expiry_times();
  }
  is_polling_ = false;
}

Task<Status> MergeStopReplayer::update_expiry_times() {
  std::vector<std::string> tables;
  for (const TableName& name : std::views::keys(unrequested_stops_))
    tables.push_back(quote_string(name.table));
  CO_ASSIGN_OR_RETURN(const std::string output, co_await connection_.run_statement(fmt::format(
                                                    kExpiryListing, fmt::join(tables, ", "))));
  CO_ASSIGN_OR_RETURN(const auto rows, (parse_rows<HexField, HexField, std::uint64_t>(output)));
  std::map<TableName, std::uint64_t> expiry_times;
  for (const auto& [database, table, time] : rows)
    expiry_times[{database.value, table.value}] = time;
  for (const auto& [name, previous_time] : auto(unrequested_stops_)) {
    const std::uint64_t time = expiry_times[name];
    // Only the removal of an expired row shows that the stop has ended.
    if (previous_time != 0 && (time == 0 || time > previous_time)) {
      unrequested_stops_.erase(name);
    } else {
      unrequested_stops_[name] = time;
    }
  }
  co_return Status();
}

Task<Status> MergeStopReplayer::send_stop(std::string_view merge_kind, TableName name) {
  const std::string statement = fmt::format("SYSTEM STOP {} {}", merge_kind, name);
  const Result<std::string> output = co_await connection_.run_statement(statement);
  // A client can have dropped the table.
  if (has_server_error(output, ServerError::unknown_table)) co_return Status();
  if (has_server_error(output, ServerError::access_denied)) {
    log_event(LogLevel::error, "clickhouse_merge_stop_lost", "statement={:?} error={}", statement,
              output.error());
    co_return Status();
  }
  CO_RETURN_IF_ERROR(output);
  log_event(LogLevel::info, "clickhouse_merges_stopped", "statement={:?}", statement);
  co_return Status();
}

Task<Status> MergeStopReplayer::update_history() {
  const TimePoint request_time = runtime_.get_time();
  const auto lock = co_await fetch_mutex_.acquire(1);
  if (history_time_ > request_time) co_return Status();
  const TimePoint fetch_time = runtime_.get_time();
  Result<MergeStopHistory> history = co_await fetch_history();
  if (!history && (history.error().is_transient() ||
                   has_server_error(history, ServerError::too_many_simultaneous_queries)))
    co_return std::unexpected(history.error());
  history_ = std::move(history);
  history_time_ = fetch_time;
  co_return Status();
}

Task<Result<MergeStopHistory>> MergeStopReplayer::fetch_history() {
  // The table of a disabled log can still exist, and a profile can have log_queries = 0.
  const std::string marker = quote_string(fmt::to_string(runtime_.get_random().generate_bits()));
  CO_RETURN_IF_ERROR(co_await connection_.run_statement("SELECT " + marker));
  CO_RETURN_IF_ERROR(co_await connection_.run_statement("SYSTEM FLUSH LOGS query_log"));
  CO_ASSIGN_OR_RETURN(const std::string marker_row,
                      co_await connection_.run_statement(fmt::format(kMarkerListing, marker)));
  if (marker_row.empty())
    co_return make_error(ErrorCode::unsupported, "system.query_log lacks the agent's statement");
  CO_ASSIGN_OR_RETURN(const std::string failed_flush_row,
                      co_await connection_.run_statement(std::string(kFailedFlushListing)));
  if (!failed_flush_row.empty()) {
    co_return make_error(ErrorCode::unsupported,
                         "a flush of ClickHouse's system logs has failed since its start, so "
                         "system.query_log can lack statements");
  }
  CO_ASSIGN_OR_RETURN(const std::string output,
                      co_await connection_.run_statement(
                          fmt::format(kStatementListing, quote_string(kOwnStatementPrefix))));
  CO_ASSIGN_OR_RETURN(const auto rows, (parse_rows<HexField, HexField>(output)));
  MergeStopHistory history;
  for (const auto& [database, statement] : rows)
    history.apply_statement(statement.value, database.value);
  co_return history;
}

bool has_merge_tree_ttl(std::string_view text) {
  return classify_definition(text).kind == TableKind::merge_tree &&
         std::ranges::contains(split_lexemes(text), "TTL");
}

}  // namespace blobpool::clickhouse
