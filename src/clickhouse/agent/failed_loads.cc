#include "clickhouse/agent/failed_loads.h"

#include "base/log.h"
#include "clickhouse/disk/table_swaps.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kCheckInterval = 3s;

constexpr std::string_view kTransientErrorPattern =
    "table is not loaded yet|Resource temporarily unavailable|"
    "file .*(Connection timed out|Too many open files)";
constexpr std::string_view kCancellationPattern = "QUERY_WAS_CANCELLED";
// After DROP DATABASE, a followed table is absent, and then a placeholder without its columns.
constexpr std::string_view kUnknownNamePattern = "|UNKNOWN_(DATABASE|TABLE|IDENTIFIER)";

// A placeholder, or a replaced dictionary, would fail again.
constexpr std::string_view kDictionaryListing =
    "SELECT hex(database), hex(name) FROM system.dictionaries WHERE status IN ('FAILED', 'LOADED') "
    "AND match(last_exception, '{}|{}{}') AND database NOT IN ('', '{}') AND NOT "
    "startsWith(toString(uuid), '{}')";
// While ClickHouse is about to retry an APPEND refresh, another would duplicate its rows. A
// placeholder can also fail the analysis of a query, as a wrong query does, so each repetition of
// those errors waits until the server's uptime has doubled.
constexpr std::string_view kRefreshListing =
    "SELECT hex(database), hex(view) FROM system.view_refreshes WHERE status = 'Scheduled' AND "
    "next_refresh_time > now() + 10 AND (exception LIKE '%table is not loaded yet%' OR "
    "match(exception, 'UNKNOWN_IDENTIFIER|ILLEGAL_FINAL|ILLEGAL_PREWHERE|SAMPLING_NOT_SUPPORTED') "
    "AND now() - last_refresh_time >= uptime() / 2)";
// A failed APPEND refresh can have stored some of its rows.
constexpr std::string_view kInterruptedRefreshListing =
    "SELECT hex(database), hex(name) FROM system.tables WHERE database IN (SELECT database FROM "
    "system.view_refreshes) AND (database, name) IN (SELECT database, view FROM "
    "system.view_refreshes WHERE status = 'Scheduled' AND next_refresh_time > now() + 10 AND "
    "match(exception, '{}')) AND NOT match(create_table_query, ' REFRESH [^(]* APPEND ')";
// A cancelled statement or a refused step can fail a mutation with any error.
constexpr std::string_view kFailedMutationCondition = "NOT is_done AND latest_fail_reason != ''";
// No block number reaches this value.
constexpr std::string_view kAbsentMutationId = "mutation_9223372036854775807.txt";

// Only KILL MUTATION resets a table's backoff, and it does so even for an absent mutation. The
// alias replaces the ID that the statement selects. If ClickHouse prefers the column to the alias,
// the comparison is false, so no existing mutation is ever killed.
Task<Status> reset_mutation_backoffs(HandoverContext& context) {
  CO_ASSIGN_OR_RETURN(
      const std::vector<TableName> names,
      co_await context.catalog.fetch_table_names(
          fmt::format("SELECT DISTINCT hex(database), hex(table) FROM system.mutations WHERE {}",
                      kFailedMutationCondition)));
  for (const TableName& name : names) {
    bool is_pooled = false;
    CO_RETURN_IF_ERROR(co_await context.update_disk(
        [&](TableSwaps& swaps) { is_pooled = !swaps.find_own_uuid(name).empty(); }));
    if (!is_pooled) continue;
    const Status status = co_await context.statements.run_command(fmt::format(
        "KILL MUTATION WHERE database = {} AND table = {} AND {} AND ('{}' AS mutation_id) = "
        "mutation_id ASYNC",
        quote_string(name.database), quote_string(name.table), kFailedMutationCondition,
        kAbsentMutationId));
    if (!status && status.error().is_transient()) co_return status;
    if (!status) log_event(LogLevel::info, "clickhouse_reload_failed", "{}", status.error());
  }
  co_return Status();
}

/// Runs "`command` NAME" for each name that `listing` selects, and that satisfies `predicate`.
Task<> run_for_each_name(HandoverContext& context, std::string listing, std::string_view command,
                         std::function<bool(const TableName&)> predicate = nullptr) {
  const auto names = co_await context.catalog.fetch_table_names(std::move(listing));
  if (!names) co_return log_event(LogLevel::info, "clickhouse_reload_failed", "{}", names.error());
  for (const TableName& name : *names) {
    if (predicate && !predicate(name)) continue;
    const Status status =
        co_await context.statements.run_command(fmt::format("{} {}", command, name));
    if (!status) log_event(LogLevel::info, "clickhouse_reload_failed", "{}", status.error());
  }
}

}  // namespace

Task<> repeat_failed_loads(HandoverContext context, QueryCanceller& canceller) {
  bool needs_backoff_reset = false;
  // At the last two checks, because a load can fail after its placeholder's exchange.
  std::uint64_t last_exchange_count = 0;
  std::uint64_t earlier_exchange_count = 0;
  while (true) {
    co_await context.runtime.sleep_for(kCheckInterval);
    co_await context.catalog.wait_until_connected();
    const std::uint64_t exchange_count = context.catalog.get_placeholder_exchange_count();
    const bool had_placeholder = exchange_count != earlier_exchange_count;
    earlier_exchange_count = std::exchange(last_exchange_count, exchange_count);
    // A mutation that reads a placeholder fails too.
    if (canceller.take_merge_failure() || needs_backoff_reset || had_placeholder)
      needs_backoff_reset = !co_await reset_mutation_backoffs(context);
    co_await run_for_each_name(
        context,
        fmt::format(kDictionaryListing, kTransientErrorPattern, kCancellationPattern,
                    had_placeholder ? kUnknownNamePattern : "", kScratchDatabase,
                    kPlaceholderUuidPrefix),
        "SYSTEM RELOAD DICTIONARY");
    co_await run_for_each_name(context, std::string(kRefreshListing), "SYSTEM REFRESH VIEW");
    co_await run_for_each_name(context,
                               fmt::format(kInterruptedRefreshListing, kTransientErrorPattern),
                               "SYSTEM REFRESH VIEW");
    // A user's KILL QUERY leaves the same error.
    co_await run_for_each_name(
        context, fmt::format(kInterruptedRefreshListing, kCancellationPattern),
        "SYSTEM REFRESH VIEW",
        std::bind_front(&QueryCanceller::take_cancelled_refresh, &canceller));
  }
}

}  // namespace blobpool::clickhouse
