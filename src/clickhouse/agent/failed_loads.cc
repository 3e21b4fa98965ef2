#include "clickhouse/agent/failed_loads.h"

#include "base/log.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kCheckInterval = 3s;

constexpr std::string_view kTransientErrorPattern =
    "table is not loaded yet|Resource temporarily unavailable|"
    "file .*(Connection timed out|Too many open files)";
constexpr std::string_view kCancellationPattern = "QUERY_WAS_CANCELLED";

// A placeholder, or a replaced dictionary, would fail again.
constexpr std::string_view kDictionaryListing =
    "SELECT hex(database), hex(name) FROM system.dictionaries WHERE status IN ('FAILED', 'LOADED') "
    "AND match(last_exception, '{}|{}') AND database NOT IN ('', '{}') AND NOT "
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
  while (true) {
    co_await context.runtime.sleep_for(kCheckInterval);
    co_await context.catalog.wait_until_connected();
    co_await run_for_each_name(
        context,
        fmt::format(kDictionaryListing, kTransientErrorPattern, kCancellationPattern,
                    kScratchDatabase, kPlaceholderUuidPrefix),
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
