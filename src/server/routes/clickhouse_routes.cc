// The configuration of the ClickHouse beside the member, and the state of its schema agent.

#include "server/routes/clickhouse_routes.h"

#include <absl/strings/str_split.h>

#include "api/clickhouse_documents.h"
#include "clickhouse/agent/agent_thread.h"
#include "clickhouse/configuration.h"

namespace blobpool::server {
namespace {

Task<ApiResult> get_configuration(std::filesystem::path mount_directory, std::string member_url,
                                  const ApiRequest& request) {
  if (mount_directory.empty()) {
    co_return make_error(ErrorCode::not_found, "the member was started without --mount");
  }
  const std::string names = request.get_parameter("system_logs");
  if (names.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_,") != std::string::npos) {
    co_return make_error(ErrorCode::invalid_argument,
                         "system_logs={:?} is no comma-separated list of log names", names);
  }
  const std::vector<std::string> system_logs = absl::StrSplit(names, ',', absl::SkipEmpty());
  co_return make_json_response(json::value_from(api::ClickHouseConfigDocument{
      clickhouse::format_configuration(mount_directory, member_url, system_logs)}));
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
                           const std::string& member_url, clickhouse::AgentThread* agent) {
  router.add_route({"GET",
                    "/v1/clickhouse/config",
                    [mount_directory, member_url](const ApiRequest& request) {
                      return get_configuration(mount_directory, member_url, request);
                    },
                    {"system_logs"}});
  router.add_route(
      {"GET", "/v1/clickhouse/status", [agent](const auto&) { return get_agent_status(agent); }});
}

}  // namespace blobpool::server
