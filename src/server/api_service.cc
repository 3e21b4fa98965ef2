#include "server/api_service.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>

#include "base/clock.h"
#include "base/log.h"
#include "server/routes/routes.h"

namespace blobpool::server {
namespace {

http::ServerResponse make_no_route_response(const ApiRequest& request,
                                            const std::vector<std::string>& allowed_methods) {
  if (allowed_methods.empty()) {
    return make_error_response(
        {ErrorCode::not_found, fmt::format("no route has path={:?}", request.target.path)});
  }
  const std::string allow = absl::StrJoin(allowed_methods, ", ");
  http::ServerResponse response = make_error_response(
      {ErrorCode::invalid_argument,
       fmt::format("method={:?} is not one of {}", request.message.method, allow)});
  response.status = 405;
  response.headers.add("Allow", allow);
  return response;
}

http::ServerResponse report_failure(const ApiRequest& request, const Error& error) {
  http::ServerResponse response = make_error_response(error);
  log_event(response.status == 500 ? LogLevel::error : LogLevel::debug, "request_failed",
            "method={} path={:?} error={}", request.message.method, request.target.path, error);
  return response;
}

Status check_parameter_names(const Route& route, const http::Target& target) {
  for (const auto& [name, value] : target.parameters) {
    if (std::ranges::contains(route.parameter_names, name)) continue;
    return make_error(ErrorCode::invalid_argument, "{} {} has no parameter {:?}; it accepts [{}]",
                      route.method, route.pattern, name,
                      absl::StrJoin(route.parameter_names, ", "));
  }
  return {};
}

/// A client's unset variable must not select the live tables, all tables, or no position.
Status check_empty_values(const ApiRequest& request) {
  static constexpr auto kSelectors =
      std::to_array<std::string_view>({"after", "base", "min_position", "name", "origin", "remove",
                                       "replace", "snapshot", "table", "to_table"});
  const auto make_empty_error = [](std::string_view kind, std::string_view name) {
    return make_error(ErrorCode::invalid_argument, "the {} {:?} is empty", kind, name);
  };
  for (const auto& [name, value] : request.target.parameters) {
    if (value.empty() && std::ranges::contains(kSelectors, name))
      return make_empty_error("parameter", name);
  }
  for (const auto& [name, value] : request.variables) {
    if (value.empty()) return make_empty_error("path segment", name);
  }
  if (request.message.headers.find(api::kIdempotencyKeyHeader) == "")
    return make_empty_error("header", api::kIdempotencyKeyHeader);
  return {};
}

/// Keeps the request pending until its reply has been sent.
void attach_ticket(std::shared_ptr<ByteSource>& stream, DrainGate::Ticket ticket) {
  const auto owner = std::make_shared<std::pair<DrainGate::Ticket, std::shared_ptr<ByteSource>>>(
      std::move(ticket), stream);
  stream = std::shared_ptr<ByteSource>(owner, stream.get());
}

}  // namespace

ApiService::ApiService(Member& member, fuse::Mount* mount, AccessPolicy access_policy,
                       clickhouse::AgentThread* agent)
    : member_(member) {
  set_access_policy(std::move(access_policy));
  add_file_routes(router_);
  add_write_routes(router_);
  add_maintenance_routes(router_);
  add_list_routes(router_);
  add_replication_routes(router_);
  add_monitoring_routes(router_, metrics_, mount, agent);
  add_status_page_routes(router_, history_);
}

Task<http::ServerResponse> ApiService::handle_request(http::ServerRequest& message) {
  const TimePoint start_time = get_boot_time();
  Result<http::Target> target = http::parse_target(message.target);
  if (!target) co_return make_error_response(target.error());
  Router::Match match = router_.find_route(message.method, *target);
  const ApiRequest request{member_, message, *std::move(target), std::move(match.variables)};
  if (match.route == nullptr) co_return make_no_route_response(request, match.allowed_methods);

  ApiResult result = co_await run_route(*match.route, request);
  http::ServerResponse response =
      result ? *std::move(result) : report_failure(request, result.error());
  metrics_.api.record_request(match.route->method, match.route->pattern, response.status,
                              get_boot_time() - start_time);
  co_return response;
}

Task<ApiResult> ApiService::run_route(const Route& route, const ApiRequest& request) {
  const bool is_write = route.method != "GET";
  if (!route.is_public) {
    CO_RETURN_IF_ERROR(access_policy_.load()->check_request(request.message.headers, is_write));
  }
  CO_RETURN_IF_ERROR(check_parameter_names(route, request.target));
  CO_RETURN_IF_ERROR(check_empty_values(request));
  if (!route.is_drained) co_return co_await route.handler(request);

  const DrainGate::Ticket ticket = drain_gate_.admit_request();
  if (!ticket) co_return make_error(ErrorCode::not_mounted, "the member is shutting down");
  ApiResult response = co_await route.handler(request);
  if (response && response->body.stream) attach_ticket(response->body.stream, ticket);
  co_return response;
}

}  // namespace blobpool::server
