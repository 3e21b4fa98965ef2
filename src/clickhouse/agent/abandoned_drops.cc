#include "clickhouse/agent/abandoned_drops.h"

#include "base/log.h"
#include "clickhouse/disk/table_swaps.h"
#include "clickhouse/sql/result_rows.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kCheckInterval = 5s;

/// Returns those of `uuids` that have a file `metadata_dropped/DATABASE.TABLE.UUID.sql`.
std::set<std::string> select_dropped_uuids(const std::vector<std::tuple<HexField>>& disk_paths,
                                           const std::set<std::string>& uuids) {
  std::set<std::string> dropped_uuids;
  for (const auto& [path] : disk_paths) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path.value + "metadata_dropped", error);
         entry != std::default_sentinel; entry.increment(error)) {
      const std::string stem = entry->path().stem();
      const std::string uuid = stem.substr(stem.rfind('.') + 1);
      if (uuids.contains(uuid)) dropped_uuids.insert(uuid);
    }
  }
  return dropped_uuids;
}

Task<Status> remove_dropped_tables(const HandoverContext& context, Connection& connection,
                                   const std::filesystem::path& mount_directory) {
  std::set<std::string> uuids;
  CO_RETURN_IF_ERROR(
      co_await context.update_disk([&](TableSwaps& swaps) { uuids = swaps.list_local_tables(); }));
  if (uuids.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::string disks,
                      co_await connection.run_statement(fmt::format(
                          "SELECT hex(path) FROM system.disks WHERE NOT startsWith(path, {}) "
                          "SETTINGS log_queries = 0 FORMAT TSV",
                          quote_string((mount_directory / "").string()))));
  CO_ASSIGN_OR_RETURN(const auto disk_paths, parse_rows<HexField>(disks));
  const auto select_uuids = [=] { return select_dropped_uuids(disk_paths, uuids); };
  if ((co_await context.runtime.offload(select_uuids)).empty()) co_return Status();

  // While one of these statements moves a table, no system table lists it.
  CO_ASSIGN_OR_RETURN(const std::string statement_count,
                      co_await connection.run_statement(
                          "SELECT count() FROM system.processes WHERE query_kind IN ('Create', "
                          "'Drop', 'Undrop') FORMAT TSV"));
  if (statement_count != "0") co_return Status();
  CO_ASSIGN_OR_RETURN(
      const std::string known_uuids,
      co_await connection.run_statement(
          "WITH atomic AS (SELECT name FROM system.databases WHERE engine IN ('Atomic', "
          "'Replicated')) SELECT uuid "
          "FROM system.dropped_tables UNION ALL SELECT uuid FROM system.tables WHERE database IN "
          "atomic UNION ALL SELECT uuid FROM system.detached_tables WHERE database IN atomic "
          "FORMAT TSV"));
  // An UNDROP may have moved a file back since.
  for (const std::string& uuid : co_await context.runtime.offload(select_uuids)) {
    if (known_uuids.contains(uuid)) continue;
    CO_RETURN_IF_ERROR(
        co_await context.update_disk([&](TableSwaps& swaps) { swaps.remove_local_table(uuid); }));
    log_event(LogLevel::info, "clickhouse_drop_completed", "uuid={}", uuid);
  }
  co_return Status();
}

}  // namespace

Task<> complete_abandoned_drops(const HandoverContext& context, Connection& connection,
                                std::filesystem::path mount_directory) {
  while (true) {
    co_await context.catalog.wait_until_connected();
    const Status status = co_await remove_dropped_tables(context, connection, mount_directory);
    if (!status && !status.error().is_transient())
      log_event(LogLevel::warning, "clickhouse_check_failed", "error={}", status.error());
    co_await context.runtime.sleep_for(kCheckInterval);
  }
}

}  // namespace blobpool::clickhouse
