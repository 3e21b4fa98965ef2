// Named snapshots.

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
  return reply_after_commit(
      request.member.restore_snapshot(request.variables.at("name"),
                                      request.get_header(api::kIdempotencyKeyHeader)),
      200);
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
  router.add_route({"POST", "/v1/snapshots/{name}/restore", restore_snapshot});
  router.add_route({"DELETE", "/v1/snapshots/{name}", delete_snapshot});
}

}  // namespace blobpool::server
