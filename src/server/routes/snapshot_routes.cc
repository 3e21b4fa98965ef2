// Named snapshots.

#include <fmt/ranges.h>

#include "api/snapshot_documents.h"
#include "clickhouse/agent/agent_thread.h"
#include "server/routes/clickhouse_routes.h"

namespace blobpool::server {
namespace {

constexpr Duration kMountTimeout = 30s;

Task<ApiResult> reply_after_commit(Task<Result<CommitResult>> task, int status) {
  CO_ASSIGN_OR_RETURN(const CommitResult commit, co_await std::move(task));
  co_return make_commit_response(commit, status);
}

Task<ApiResult> list_snapshots(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await request.member.list_snapshots());
  api::SnapshotListDocument list;
  for (const SnapshotInfo& snapshot : snapshots) {
    list.snapshots.push_back(
        {snapshot.name, snapshot.table_count, snapshot.part_count, snapshot.byte_count});
  }
  co_return make_json_response(json::value_from(list));
}

Task<ApiResult> create_snapshot(const ApiRequest& request) {
  return reply_after_commit(
      request.member.create_snapshot(request.variables.at("name"), request.get_parameter("table"),
                                     request.get_header(api::kIdempotencyKeyHeader)),
      201);
}

Result<clickhouse::RestoreRequest> parse_restore_request(const ApiRequest& request) {
  RestoreOptions options{.table = request.get_parameter("table"),
                         .to_table = request.get_parameter("to_table"),
                         .origin = request.get_parameter("origin")};
  ASSIGN_OR_RETURN(options.is_dry_run, request.get_flag("dry_run"));
  ASSIGN_OR_RETURN(options.includes_followed_tables, request.get_flag("include_followed"));
  return clickhouse::RestoreRequest{request.variables.at("name"),
                                    request.get_header(api::kIdempotencyKeyHeader),
                                    std::move(options)};
}

ApiResult make_restore_response(const clickhouse::RestoreRequest& restore,
                                const Result<RestoreResult>& result,
                                bool needs_clickhouse_start = false) {
  RETURN_IF_ERROR(result);
  const bool is_dry_run = restore.options.is_dry_run;
  const json::value document = json::value_from(
      api::RestoreDocument{restore.snapshot, is_dry_run, result->position, result->tables,
                           result->skipped_tables, needs_clickhouse_start});
  return is_dry_run ? make_json_response(document)
                    : make_commit_response(*result, 200, document.as_object());
}

Task<ApiResult> restore_snapshot(const ApiRequest& request, fuse::Mount* mount,
                                 clickhouse::AgentThread* agent) {
  Member& member = request.member;
  CO_ASSIGN_OR_RETURN(const bool is_clickhouse_stopped, request.get_flag("clickhouse_stopped"));
  clickhouse::RestorePlan plan;
  const clickhouse::RestoreRequest& restore = plan.request;
  CO_ASSIGN_OR_RETURN(plan.request, parse_restore_request(request));
  if (mount != nullptr) {
    CO_ASSIGN_OR_RETURN(plan, co_await clickhouse::plan_restore(member, restore));
  }
  bool is_connected = false;
  if (!plan.tables.empty() && agent != nullptr && !is_clickhouse_stopped) {
    CO_ASSIGN_OR_RETURN(is_connected, co_await agent->get_restorer().probe_server());
  }
  if (!plan.existing_tables.empty() && !is_connected && !is_clickhouse_stopped) {
    co_return make_error(ErrorCode::conflict,
                         "ClickHouse may be using tables={}, and the member does not reach it by "
                         "--clickhouse-url; stop "
                         "ClickHouse, and repeat the restore with --clickhouse-stopped",
                         plan.existing_tables);
  }
  if (plan.tables.empty() || restore.options.is_dry_run) {
    co_return make_restore_response(
        restore, co_await member.restore_snapshot(restore.snapshot, restore.idempotency_key,
                                                  restore.options));
  }
  const auto synchronize_mount = [mount] { return mount->synchronize(kMountTimeout); };
  if (is_connected) {
    co_return make_restore_response(
        restore, co_await agent->get_restorer().restore_tables(plan, synchronize_mount));
  }
  co_return make_restore_response(
      restore, co_await clickhouse::restore_detached_tables(member, synchronize_mount, restore),
      /*needs_clickhouse_start=*/true);
}

Task<ApiResult> delete_snapshot(const ApiRequest& request) {
  return reply_after_commit(
      request.member.delete_snapshot(request.variables.at("name"),
                                     request.get_header(api::kIdempotencyKeyHeader)),
      204);
}

}  // namespace

void add_snapshot_routes(Router& router, fuse::Mount* mount, clickhouse::AgentThread* agent) {
  router.add_route({"GET", "/v1/snapshots", list_snapshots});
  router.add_route({"PUT", "/v1/snapshots/{name}", create_snapshot, {"table"}});
  router.add_route(
      {"POST",
       "/v1/snapshots/{name}/restore",
       [=](const ApiRequest& request) { return restore_snapshot(request, mount, agent); },
       {"table", "to_table", "origin", "dry_run", "include_followed", "clickhouse_stopped"}});
  router.add_route({"DELETE", "/v1/snapshots/{name}", delete_snapshot});
}

}  // namespace blobpool::server
