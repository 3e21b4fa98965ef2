#include "clickhouse/agent/table_restorer.h"

#include <array>
#include <ranges>

#include "base/log.h"
#include "clickhouse/agent/catalog.h"
#include "clickhouse/disk/ref_names.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kLockTimeout = 10s;
constexpr Duration kRecoveryInterval = 250ms;
constexpr std::string_view kInnerTablePrefix = ".inner_id.";

// Their keys hold a table's UUID and a part's name, which new parts reuse after a restore.
constexpr auto kPartCaches = std::to_array<std::string_view>(
    {"MARK CACHE", "INDEX MARK CACHE", "PRIMARY INDEX CACHE", "UNCOMPRESSED CACHE",
     "INDEX UNCOMPRESSED CACHE", "QUERY CONDITION CACHE", "VECTOR SIMILARITY INDEX CACHE",
     "TEXT INDEX CACHES", "MMAP CACHE", "PAGE CACHE"});

}  // namespace

Task<Result<RestoreResult>> restore_detached_tables(Member& member,
                                                    MountSynchronizer synchronize_mount,
                                                    RestoreRequest request) {
  // A merge that the mount committed after the restore would bring newer rows back.
  CO_RETURN_IF_ERROR(co_await synchronize_mount());
  CO_ASSIGN_OR_RETURN(
      RestoreResult result,
      co_await member.restore_snapshot(request.snapshot, request.idempotency_key, request.options));
  const Status synchronized = co_await synchronize_mount();
  if (synchronized) co_return result;
  co_return make_error(ErrorCode::outcome_unknown,
                       "snapshot={} is restored, but not yet in the mount: {}", request.snapshot,
                       synchronized.error().message);
}

Task<Result<bool>> TableRestorer::send_probe() {
  const Result<std::string> output = co_await connection_.run_statement("SELECT 1");
  if (has_error(output, ErrorCode::storage_unavailable)) co_return false;
  CO_RETURN_IF_ERROR(output);
  co_return true;
}

Task<Result<RestoreResult>> TableRestorer::run_restore(RestorePlan plan,
                                                       MountSynchronizer synchronize_mount) {
  std::optional<Semaphore::Permit> lock =
      co_await mutex_.acquire(1, runtime_.get_time() + kLockTimeout);
  if (!lock) co_return make_error(ErrorCode::overloaded, "another restore is in progress");
  CO_RETURN_IF_ERROR(co_await check_dropped_views(plan));
  // A table that the plan found absent may have been created since.
  const Status detached = co_await detach_tables(plan);
  Result<RestoreResult> result = detached.transform([] { return RestoreResult(); });
  if (result) result = co_await restore_detached_tables(member_, synchronize_mount, plan.request);
  if (!result) {
    runtime_.spawn(recover_tables(plan, synchronize_mount, *std::move(lock)));
    co_return result;
  }
  const Status attached = co_await attach_tables(plan);
  if (attached) co_return result;
  co_return make_error(ErrorCode::internal,
                       "snapshot={} is restored, but {}; restart ClickHouse to load it",
                       plan.request.snapshot, attached.error().message);
}

Task<Status> TableRestorer::run_command(std::string statement) {
  const Result<std::string> output = co_await connection_.run_statement(statement);
  if (output) co_return Status();
  co_return make_error(output.error().code, "statement={:?} failed: {}", statement,
                       output.error().message);
}

Task<Status> TableRestorer::run_table_command(std::string_view verb, std::string clauses) {
  const Status status = co_await run_command(fmt::format("{} TABLE {}", verb, clauses));
  if (!has_error(status, ErrorCode::internal)) co_return status;
  const Status dictionary_status =
      co_await run_command(fmt::format("{} DICTIONARY {}", verb, clauses));
  co_return dictionary_status ? dictionary_status : status;
}

// A materialized view and its inner table name each other by UUID, so neither can get a new one
// while a pending drop occupies the original.
Task<Status> TableRestorer::check_dropped_views(const RestorePlan& plan) {
  for (const TableName& table : plan.tables | std::views::values) {
    if (!table.table.starts_with(kInnerTablePrefix)) continue;
    CO_ASSIGN_OR_RETURN(const std::string drop_count,
                        co_await connection_.run_statement(fmt::format(
                            "SELECT count() FROM system.dropped_tables WHERE table = {} OR "
                            "toString(uuid) = {} FORMAT TSV",
                            quote_string(table.table),
                            quote_string(table.table.substr(kInnerTablePrefix.size())))));
    if (drop_count == "0") continue;
    co_return make_error(
        ErrorCode::conflict,
        "ClickHouse has not finished dropping the materialized view of table={}; wait until it "
        "leaves system.dropped_tables, or restart the member and ClickHouse",
        table);
  }
  co_return Status();
}

Task<Status> TableRestorer::detach_tables(const RestorePlan& plan) {
  CO_RETURN_IF_ERROR(
      co_await run_command(fmt::format("CREATE DATABASE IF NOT EXISTS {} UUID '{}' ENGINE = Atomic",
                                       quote_identifier(kScratchDatabase), kScratchDatabaseUuid)));
  for (const TableName& table : plan.tables | std::views::values) {
    CO_RETURN_IF_ERROR(
        co_await run_command("CREATE DATABASE IF NOT EXISTS " + quote_identifier(table.database)));
    CO_RETURN_IF_ERROR(co_await run_table_command(
        "DETACH", fmt::format("IF EXISTS {} SYNC SETTINGS check_table_dependencies = 0, "
                              "check_referential_table_dependencies = 0",
                              table)));
  }
  co_return Status();
}

// ATTACH without a definition accepts only a UUID that ClickHouse knows, as it does a detached
// table's.
Task<Status> TableRestorer::reserve_uuid(std::string pool_table) {
  CO_ASSIGN_OR_RETURN(const auto definition, co_await find_definition(member_, pool_table, ""));
  const auto ref = parse_clickhouse_ref(pool_table, definition.value_or(PartInfo()));
  if (!ref) co_return Status();
  const TableName name{
      std::string(kScratchDatabase),
      fmt::format("{}{}", kUuidReservationPrefix, runtime_.get_random().generate_bits())};
  // This fails if ClickHouse knows the UUID. After any other error, so does the table's ATTACH.
  if (!co_await run_command(fmt::format("ATTACH TABLE {} UUID {} (unused UInt8) ENGINE = Null",
                                        name, quote_string(ref->uuid)))) {
    co_return Status();
  }
  co_return co_await run_command(fmt::format("DETACH TABLE {} SYNC", name));
}

Task<Status> TableRestorer::attach_tables(const RestorePlan& plan) {
  Status first_error;
  const auto record_status = [&](Status status) {
    if (first_error) first_error = std::move(status);
  };
  for (const std::string_view cache : kPartCaches) {
    record_status(co_await run_command(fmt::format("SYSTEM DROP {}", cache)));
  }
  for (const std::string& table : plan.tables | std::views::keys)
    record_status(co_await reserve_uuid(table));
  // A table can depend on a later one, so each pass repeats the failures of the previous pass.
  auto pending_tables = plan.tables;
  Status status;
  for (std::size_t count = 0;
       std::exchange(count, pending_tables.size()) != pending_tables.size();) {
    for (const auto& [pool_table, table] : std::map(pending_tables)) {
      status = co_await run_table_command("ATTACH", fmt::format("IF NOT EXISTS {}", table));
      if (status) pending_tables.erase(pool_table);
    }
  }
  record_status(std::move(status));
  co_return first_error;
}

Task<> TableRestorer::recover_tables(RestorePlan plan, MountSynchronizer synchronize_mount,
                                     Semaphore::Permit /*lock*/) {
  while (!co_await member_.wait_until_live(0s) || !co_await synchronize_mount()) {
    co_await runtime_.sleep_for(kRecoveryInterval);
  }
  if (const Status attached = co_await attach_tables(plan); !attached) {
    log_event(LogLevel::warning, "clickhouse_attach_failed", "error={}", attached.error());
  }
}

}  // namespace blobpool::clickhouse
