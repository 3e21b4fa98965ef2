// The state of the whole pool, as read from the bucket.

#include "server/pool_documents.h"
#include "server/routes.h"

namespace blobpool::server {
namespace {

Task<ApiResult> list_members(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(Maintenance* const maintenance, co_await request.member.get_maintenance());
  CO_ASSIGN_OR_RETURN(const auto members, co_await maintenance->list_members());
  co_return make_json_response(describe_members(members));
}

Task<ApiResult> get_collector_status(const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(Maintenance* const maintenance, co_await request.member.get_maintenance());
  CO_ASSIGN_OR_RETURN(const auto collector, co_await maintenance->get_collector_status());
  co_return make_json_response(describe_collector(collector));
}

}  // namespace

void add_pool_routes(Router& router) {
  router.add_route({"GET", "/v1/members", list_members});
  router.add_route({"GET", "/v1/gc", get_collector_status});
}

}  // namespace blobpool::server
