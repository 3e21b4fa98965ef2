#include "clickhouse/agent/table_restorer.h"

#include <fmt/ranges.h>

#include <ranges>

#include "clickhouse/agent/catalog.h"
#include "clickhouse/disk/clickhouse_policy.h"
#include "clickhouse/disk/ref_names.h"
#include "clickhouse/sql/classifier.h"
#include "clickhouse/sql/view_links.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kLockTimeout = 10s;

Task<Result<bool>> is_request_committed(Member& member, const RestoreRequest& request) {
  if (request.options.is_dry_run) co_return false;
  const Result<CommitResult> commit = co_await member.find_commit(request.idempotency_key);
  if (!has_error(commit, ErrorCode::not_found)) CO_RETURN_IF_ERROR(commit);
  co_return commit.has_value();
}

/// Whether the materialized view `view_uuid` of `snapshot` names its inner table by `table_uuid`. A
/// view whose refresh replaces that table does not.
Task<Result<bool>> is_uuid_in_view(Member& member, std::string snapshot, std::string view_uuid,
                                   std::string table_uuid) {
  CO_ASSIGN_OR_RETURN(const auto definitions, co_await read_definitions(member, "", snapshot));
  for (const std::string& text : std::views::values(definitions)) {
    if (classify_definition(text).uuid == view_uuid) co_return text.contains(table_uuid);
  }
  co_return true;
}

/// An inner table's name has its view's UUID, and the view can have the table's. Neither can then
/// get a new one while a pending drop occupies the original.
Task<Status> check_dropped_views(Member& member, filesystem::ViewHost& mount,
                                 const RestorePlan& plan) {
  for (const auto& [table, name] : plan.tables) {
    if (!name.table.starts_with(kInnerTablePrefix)) continue;
    CO_ASSIGN_OR_RETURN(auto saved,
                        co_await read_definitions(member, table, plan.request.snapshot));
    if (!saved.contains(table)) continue;
    const std::string view_uuid = name.table.substr(kInnerTablePrefix.size());
    const std::string table_uuid = classify_definition(saved[table]).uuid;
    bool is_pending = false;
    bool is_table_pending = false;
    CO_RETURN_IF_ERROR(co_await call_disk_policy(mount, [&](ClickHousePolicy& policy) {
      is_pending = policy.get_writer_checks().has_pending_drop(view_uuid);
      is_table_pending = policy.get_writer_checks().has_pending_drop(table_uuid);
    }));
    if (!is_pending && is_table_pending) {
      CO_ASSIGN_OR_RETURN(is_pending, co_await is_uuid_in_view(member, plan.request.snapshot,
                                                               view_uuid, table_uuid));
    }
    if (!is_pending) continue;
    co_return make_error(
        ErrorCode::conflict,
        "ClickHouse has not finished dropping the materialized view of table={}; wait until it "
        "leaves system.dropped_tables, or restart the member and ClickHouse",
        name);
  }
  co_return Status();
}

/// Takes a result of Reconciler::wait_for_resumed_tables(). The restore is committed, so no
/// error may be one that means no effect.
Status check_loaded(const Result<bool>& are_loaded) {
  if (are_loaded.value_or(false)) return {};
  return make_error(ErrorCode::outcome_unknown,
                    "the snapshot is restored, but ClickHouse has not loaded it yet: {}",
                    are_loaded ? "ClickHouse does not answer" : are_loaded.error().message);
}

/// Restores tables that ClickHouse does not use, and returns once the mount shows them.
Task<Result<RestoreResult>> restore_detached_tables(Member& member, filesystem::ViewHost& mount,
                                                    MountSynchronizer synchronize_mount,
                                                    RestorePlan plan) {
  RestoreRequest& request = plan.request;
  request.options.renames = plan.renames;
  // A merge that the mount committed after the restore would bring newer rows back.
  CO_RETURN_IF_ERROR(co_await synchronize_mount());
  // ClickHouse can have renamed or dropped a table since the plan was made.
  CO_RETURN_IF_ERROR(co_await check_restore_plan(member, plan));
  CO_RETURN_IF_ERROR(co_await check_dropped_views(member, mount, plan));
  CO_ASSIGN_OR_RETURN(
      RestoreResult result,
      co_await member.restore_snapshot(request.snapshot, request.idempotency_key, request.options));
  const Status synchronized = co_await synchronize_mount();
  if (synchronized) co_return result;
  co_return make_error(ErrorCode::outcome_unknown,
                       "snapshot={} is restored, but not yet in the mount: {}", request.snapshot,
                       synchronized.error().message);
}

}  // namespace

Task<Result<RestoreReport>> restore_snapshot(Member& member, filesystem::ViewHost* mount,
                                             MountSynchronizer synchronize_mount,
                                             TableRestorer* restorer, RestoreRequest request) {
  RestoreReport report;
  CO_ASSIGN_OR_RETURN(const bool is_repeated, co_await is_request_committed(member, request));
  if (!is_repeated) {
    CO_ASSIGN_OR_RETURN(report.local_tables, co_await exclude_local_tables(member, request));
  }
  RestorePlan plan{request};
  if (mount != nullptr && !is_repeated) {
    CO_ASSIGN_OR_RETURN(plan, co_await plan_restore(member, request));
    CO_RETURN_IF_ERROR(co_await check_dropped_views(member, *mount, plan));
  }
  bool is_connected = false;
  if ((is_repeated || !plan.tables.empty()) && restorer != nullptr) {
    CO_ASSIGN_OR_RETURN(is_connected, co_await restorer->probe_server());
  }
  if (!plan.existing_tables.empty() && !is_connected) {
    co_return make_error(ErrorCode::conflict,
                         "ClickHouse may be using tables={}, and the member does not reach it by "
                         "--clickhouse-url; start ClickHouse and repeat the restore, or restore a "
                         "table under a new name with --to-table",
                         plan.existing_tables);
  }
  if (is_repeated && is_connected) CO_RETURN_IF_ERROR(co_await restorer->wait_for_restores());
  if (plan.tables.empty() || request.options.is_dry_run) {
    CO_ASSIGN_OR_RETURN(report.result,
                        co_await member.restore_snapshot(request.snapshot, request.idempotency_key,
                                                         plan.request.options));
  } else if (is_connected) {
    CO_ASSIGN_OR_RETURN(report.result, co_await restorer->restore_tables(plan, synchronize_mount));
  } else {
    CO_ASSIGN_OR_RETURN(report.result,
                        co_await restore_detached_tables(member, *mount, synchronize_mount, plan));
    report.needs_clickhouse_start = true;
  }
  co_return report;
}

Task<Result<bool>> TableRestorer::send_probe() {
  const Result<std::string> output = co_await connection_.run_statement("SELECT 1");
  if (has_error(output, ErrorCode::storage_unavailable)) co_return false;
  CO_RETURN_IF_ERROR(output);
  co_return true;
}

Task<Result<Semaphore::Permit>> TableRestorer::acquire_lock() {
  std::optional<Semaphore::Permit> lock =
      co_await mutex_.acquire(1, runtime_.get_time() + kLockTimeout);
  if (!lock) co_return make_error(ErrorCode::overloaded, "another restore is in progress");
  co_return *std::move(lock);
}

Task<Status> TableRestorer::wait_for_resumed_tables() {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await acquire_lock());
  co_return check_loaded(co_await reconciler_.wait_for_all_resumed_tables());
}

Task<Result<RestoreResult>> TableRestorer::run_restore(RestorePlan plan,
                                                       MountSynchronizer synchronize_mount) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await acquire_lock());
  CO_RETURN_IF_ERROR(co_await prepare_databases(plan));
  CO_ASSIGN_OR_RETURN(
      const std::set<std::string> group,
      co_await reconciler_.hold_tables({std::from_range, plan.tables | std::views::keys}));
  Result<RestoreResult> result = co_await restore_detached_tables(
      member_, reconciler_.get_context().host, synchronize_mount, plan);
  reconciler_.release_tables({std::from_range, plan.tables | std::views::keys});
  if (result) CO_RETURN_IF_ERROR(check_loaded(co_await reconciler_.wait_for_resumed_tables(group)));
  co_return result;
}

Task<Status> TableRestorer::prepare_databases(const RestorePlan& plan) {
  const auto databases = plan.tables | std::views::values |
                         std::views::transform(&TableName::database) | std::ranges::to<std::set>();
  for (const std::string& database : databases) {
    CO_RETURN_IF_ERROR(co_await statements_.run_command("CREATE DATABASE IF NOT EXISTS " +
                                                        quote_identifier(database)));
  }
  co_return Status();
}

}  // namespace blobpool::clickhouse
