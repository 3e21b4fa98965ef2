// The configuration of the ClickHouse beside the member, and the state of its schema agent.

#include "server/routes/clickhouse_routes.h"

#include "api/clickhouse_documents.h"
#include "clickhouse/agent/agent_thread.h"
#include "clickhouse/configuration.h"

namespace blobpool::server {
namespace {

Task<ApiResult> get_configuration(std::filesystem::path mount_directory) {
  if (mount_directory.empty()) {
    co_return make_error(ErrorCode::not_found, "the member was started without --mount");
  }
  co_return make_json_response(json::value_from(
      api::ClickHouseConfigDocument{clickhouse::format_configuration(mount_directory)}));
}

Task<ApiResult> get_agent_status(clickhouse::AgentThread* agent) {
  if (agent == nullptr) {
    co_return make_error(ErrorCode::not_found, "the member was started without --clickhouse-url");
  }
  CO_ASSIGN_OR_RETURN(const api::ClickHouseStatusDocument status, co_await agent->get_status());
  co_return make_json_response(json::value_from(status));
}

}  // namespace

void add_clickhouse_routes(Router& router, const std::filesystem::path& mount_directory,
                           clickhouse::AgentThread* agent) {
  router.add_route({"GET", "/v1/clickhouse/config",
                    [mount_directory](const auto&) { return get_configuration(mount_directory); }});
  router.add_route(
      {"GET", "/v1/clickhouse/status", [agent](const auto&) { return get_agent_status(agent); }});
}

}  // namespace blobpool::server
