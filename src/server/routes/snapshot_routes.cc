// Named snapshots.

#include "api/snapshot_documents.h"
#include "clickhouse/agent/agent_thread.h"
#include "server/routes/clickhouse_routes.h"

namespace blobpool::server {
namespace {

constexpr Duration kMountTimeout = 30s;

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
  const std::string table = request.get_parameter("table");
  CO_ASSIGN_OR_RETURN(const auto definitions,
                      co_await clickhouse::read_definitions(request.member, table, ""));
  CO_ASSIGN_OR_RETURN(auto local_tables, co_await clickhouse::list_private_tables(request.member));
  std::erase_if(local_tables,
                [&](const auto& entry) { return !table.empty() && entry.first != table; });
  local_tables.merge(clickhouse::select_local_tables(definitions));
  CO_ASSIGN_OR_RETURN(
      const CommitResult commit,
      co_await request.member.create_snapshot(request.variables.at("name"), table,
                                              request.get_header(api::kIdempotencyKeyHeader)));
  const json::value document = json::value_from(
      api::SnapshotCreationDocument{request.variables.at("name"), commit.position, local_tables});
  co_return make_commit_response(commit, 201, document.as_object());
}

Result<clickhouse::RestoreRequest> parse_restore_request(const ApiRequest& request) {
  if (request.get_flag("include_followed") != false) {
    return make_error(ErrorCode::invalid_argument,
                      "include_followed is not supported: only its writer rolls a table back; "
                      "restore the snapshot there, promote this member first, or use to_table");
  }
  RestoreOptions options{.table = request.get_parameter("table"),
                         .to_table = request.get_parameter("to_table"),
                         .origin = request.get_parameter("origin")};
  ASSIGN_OR_RETURN(options.is_dry_run, request.get_flag("dry_run"));
  return clickhouse::RestoreRequest{request.variables.at("name"),
                                    request.get_header(api::kIdempotencyKeyHeader),
                                    std::move(options)};
}

Task<ApiResult> restore_snapshot(const ApiRequest& request, fuse::Mount* mount,
                                 clickhouse::AgentThread* agent) {
  CO_ASSIGN_OR_RETURN(const auto restore, parse_restore_request(request));
  CO_ASSIGN_OR_RETURN(const auto report,
                      co_await clickhouse::restore_snapshot(
                          request.member, mount, make_mount_synchronizer(mount),
                          agent == nullptr ? nullptr : &agent->get_restorer(), restore));
  const RestoreResult& result = report.result;
  const bool is_dry_run = restore.options.is_dry_run;
  const json::value document = json::value_from(api::RestoreDocument{
      restore.snapshot, is_dry_run, result.position, result.tables, result.skipped_tables,
      report.local_tables, report.needs_clickhouse_start, result.has_unknown_changes});
  co_return is_dry_run ? make_json_response(document)
                       : make_commit_response(result, 200, document.as_object());
}

Task<ApiResult> delete_snapshot(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(
      const CommitResult commit,
      co_await request.member.delete_snapshot(request.variables.at("name"),
                                              request.get_header(api::kIdempotencyKeyHeader)));
  co_return make_commit_response(commit, 204);
}

}  // namespace

std::function<Task<Status>()> make_mount_synchronizer(fuse::Mount* mount) {
  if (mount == nullptr) return nullptr;
  return [mount] { return mount->synchronize(kMountTimeout); };
}

void add_snapshot_routes(Router& router, fuse::Mount* mount, clickhouse::AgentThread* agent) {
  router.add_route({"GET", "/v1/snapshots", list_snapshots});
  router.add_route({"PUT", "/v1/snapshots/{name}", create_snapshot, {"table"}});
  router.add_route(
      {"POST",
       "/v1/snapshots/{name}/restore",
       [=](const ApiRequest& request) { return restore_snapshot(request, mount, agent); },
       {"table", "to_table", "origin", "dry_run", "include_followed"}});
  router.add_route({"DELETE", "/v1/snapshots/{name}", delete_snapshot});
}

}  // namespace blobpool::server
