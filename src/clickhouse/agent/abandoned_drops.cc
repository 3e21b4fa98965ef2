#include "clickhouse/agent/abandoned_drops.h"

#include "base/log.h"
#include "clickhouse/disk/table_swaps.h"
#include "clickhouse/sql/result_rows.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kCheckInterval = 5s;

using Paths = std::set<std::filesystem::path>;

/// Returns the files `metadata_dropped/DATABASE.TABLE.UUID.sql`, except `completed_drops`.
Paths list_dropped_definitions(const std::vector<std::tuple<HexField>>& disk_paths,
                               const Paths& completed_drops) {
  Paths definitions;
  for (const auto& [path] : disk_paths) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path.value + "metadata_dropped", error);
         entry != std::default_sentinel; entry.increment(error)) {
      if (entry->path().extension() == ".sql" && !completed_drops.contains(entry->path()))
        definitions.insert(entry->path());
    }
  }
  return definitions;
}

// The DROP of any table removes the directory of its UUID from every disk, also from remote ones.
// ClickHouse refuses the ATTACH if a table has that UUID.
Task<Status> remove_table_files(HandoverContext context, std::string uuid) {
  CO_RETURN_IF_ERROR(
      co_await context.update_disk([&](TableSwaps& swaps) { swaps.remove_local_table(uuid); }));
  const TableName name = make_scratch_name(uuid);
  CO_RETURN_IF_ERROR(co_await context.catalog.create_database(name.database));
  CO_RETURN_IF_ERROR(co_await context.statements.run_command(
      fmt::format("ATTACH TABLE IF NOT EXISTS {} UUID {} (unused UInt8) ENGINE = Null", name,
                  quote_string(uuid))));
  co_return co_await context.catalog.drop_scratch_table(name.table, TableKind::dataless_table);
}

Task<Status> remove_dropped_tables(const HandoverContext& context, Connection& connection,
                                   const std::filesystem::path& mount_directory,
                                   Paths& completed_drops) {
  CO_ASSIGN_OR_RETURN(const std::string disks,
                      co_await connection.run_statement(fmt::format(
                          "SELECT hex(path) FROM system.disks WHERE NOT startsWith(path, {}) "
                          "SETTINGS log_queries = 0 FORMAT TSV",
                          quote_string((mount_directory / "").string()))));
  CO_ASSIGN_OR_RETURN(const auto disk_paths, parse_rows<HexField>(disks));
  const auto list_definitions = [=] {
    return list_dropped_definitions(disk_paths, completed_drops);
  };
  std::vector<std::string> mount_uuids;
  const auto list_mount_uuids = [&](TableSwaps& swaps) {
    mount_uuids = swaps.list_dropped_local_uuids();
  };
  CO_RETURN_IF_ERROR(co_await context.update_disk(list_mount_uuids));
  if (mount_uuids.empty() && (co_await context.runtime.offload(list_definitions)).empty())
    co_return Status();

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
          "'Replicated') AND name != " +
          quote_string(kScratchDatabase) +
          ") SELECT uuid "
          "FROM system.dropped_tables UNION ALL SELECT uuid FROM system.tables WHERE database IN "
          "atomic UNION ALL SELECT uuid FROM system.detached_tables WHERE database IN atomic "
          "FORMAT TSV"));
  // An UNDROP may have moved a file back since.
  for (const std::filesystem::path& file : co_await context.runtime.offload(list_definitions)) {
    const std::string stem = file.stem();
    const std::string uuid = stem.substr(stem.rfind('.') + 1);
    if (known_uuids.contains(uuid)) continue;
    CO_RETURN_IF_ERROR(co_await remove_table_files(context, uuid));
    // The member may lack the permission.
    if (!co_await context.runtime.offload([file] { return std::remove(file.c_str()) == 0; }))
      completed_drops.insert(file);
    log_event(LogLevel::info, "clickhouse_drop_completed", "uuid={}", uuid);
  }
  // A table that was created and dropped after the listings is not in them either.
  const std::vector<std::string> earlier_uuids = mount_uuids;
  CO_RETURN_IF_ERROR(co_await context.update_disk(list_mount_uuids));
  for (const std::string& uuid : mount_uuids) {
    if (known_uuids.contains(uuid) || !std::ranges::contains(earlier_uuids, uuid)) continue;
    CO_RETURN_IF_ERROR(co_await remove_table_files(context, uuid));
    CO_RETURN_IF_ERROR(co_await context.update_disk(
        [&](TableSwaps& swaps) { swaps.remove_dropped_definition(uuid); }));
    log_event(LogLevel::info, "clickhouse_drop_completed", "uuid={}", uuid);
  }
  co_return Status();
}

}  // namespace

Task<> complete_abandoned_drops(const HandoverContext& context, Connection& connection,
                                std::filesystem::path mount_directory) {
  Paths completed_drops;
  while (true) {
    co_await context.catalog.wait_until_connected();
    const Status status =
        co_await remove_dropped_tables(context, connection, mount_directory, completed_drops);
    if (!status && !status.error().is_transient())
      log_event(LogLevel::warning, "clickhouse_check_failed", "error={}", status.error());
    co_await context.runtime.sleep_for(kCheckInterval);
  }
}

}  // namespace blobpool::clickhouse
