// Named snapshots.

#include "api/snapshot_documents.h"
#include "blobpool/names.h"
#include "server/routes/routes.h"

namespace blobpool::server {
namespace {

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

Task<ApiResult> restore_snapshot(const ApiRequest& request) {
  const std::string& name = request.variables.at("name");
  RestoreOptions options{.table = request.get_parameter("table"),
                         .to_table = request.get_parameter("to_table"),
                         .origin = request.get_parameter("origin")};
  CO_ASSIGN_OR_RETURN(options.is_dry_run, request.get_flag("dry_run"));
  // An empty value must not widen the restore to all tables.
  for (const char* parameter : {"table", "to_table"}) {
    if (const auto value = request.target.find_parameter(parameter))
      CO_RETURN_IF_ERROR(check_name(parameter, *value));
  }
  CO_ASSIGN_OR_RETURN(const RestoreResult result,
                      co_await request.member.restore_snapshot(
                          name, request.get_header(api::kIdempotencyKeyHeader), options));
  const json::value document = json::value_from(
      api::RestoreDocument{name, options.is_dry_run, result.position, result.tables});
  co_return options.is_dry_run ? make_json_response(document)
                               : make_commit_response(result, 200, document.as_object());
}

Task<ApiResult> delete_snapshot(const ApiRequest& request) {
  return reply_after_commit(
      request.member.delete_snapshot(request.variables.at("name"),
                                     request.get_header(api::kIdempotencyKeyHeader)),
      204);
}

}  // namespace

void add_snapshot_routes(Router& router) {
  router.add_route({"GET", "/v1/snapshots", list_snapshots});
  router.add_route({"PUT", "/v1/snapshots/{name}", create_snapshot, {"table"}});
  router.add_route({"POST",
                    "/v1/snapshots/{name}/restore",
                    restore_snapshot,
                    {"table", "to_table", "origin", "dry_run"}});
  router.add_route({"DELETE", "/v1/snapshots/{name}", delete_snapshot});
}

}  // namespace blobpool::server
