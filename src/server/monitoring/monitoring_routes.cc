// The member's status, metrics and probes.

#include <prometheus/text_serializer.h>

#include "clickhouse/agent/agent_thread.h"
#include "server/monitoring/health.h"
#include "server/monitoring/table_health.h"
#include "server/pool_documents.h"
#include "server/routes/routes.h"

namespace blobpool::server {
namespace {

constexpr std::uint64_t kDefaultTableLimit = 100;

/// The host's problems are sampled, but a client whose statement has just failed must find its
/// table in doubt.
Task<MemberStatus> fetch_status(Member& member, fuse::Mount* mount,
                                clickhouse::AgentThread* agent) {
  std::optional<HealthProblem> problem;
  if (agent != nullptr && co_await mount->is_mounted())
    problem = co_await agent->fetch_doubt_problem();
  MemberStatus status = co_await member.get_status();
  if (problem && !std::ranges::contains(status.host_problems, problem->kind, &HealthProblem::kind))
    status.host_problems.push_back(*std::move(problem));
  co_return status;
}

Task<ApiResult> get_status(fuse::Mount* mount, clickhouse::AgentThread* agent,
                           const ApiRequest& request) {
  co_return make_json_response(
      json::value_from(describe_status(co_await fetch_status(request.member, mount, agent))));
}

Task<ApiResult> get_health(fuse::Mount* mount, clickhouse::AgentThread* agent,
                           const ApiRequest& request) {
  Member& member = request.member;
  const auto read_health = [&]() -> Task<Result<api::HealthDocument>> {
    CO_ASSIGN_OR_RETURN(Maintenance* const maintenance, co_await member.get_maintenance());
    co_return co_await read_pool_health(*maintenance);
  };
  const Result<api::HealthDocument> result = co_await read_health();
  api::HealthDocument health =
      result ? *result : api::HealthDocument{.pool_error = describe_error(result.error())};
  const MemberStatus status = co_await fetch_status(member, mount, agent);
  co_await add_member_statuses(
      health, [&](const api::MemberDocument& peer) -> Task<Result<api::StatusDocument>> {
        if (peer.name == status.name && status.state != MemberState::standby)
          co_return describe_status(status);
        co_return (co_await member.fetch_peer_status(peer.address, kPeerStatusTimeout))
            .transform(describe_status);
      });
  assess_health(health, describe_status(status));
  co_return make_json_response(encode_health(health));
}

Task<ApiResult> get_table_health(fuse::Mount* mount, clickhouse::AgentThread* agent,
                                 const ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const std::uint64_t limit, request.get_number("limit", kDefaultTableLimit));
  if (limit < 1 || limit > kMaxTableHealthLimit) {
    co_return make_error(ErrorCode::invalid_argument, "limit={} is not from 1 to {}", limit,
                         kMaxTableHealthLimit);
  }
  CO_ASSIGN_OR_RETURN(const api::TableHealthListDocument list,
                      co_await read_table_health({request.member, mount, agent},
                                                 request.get_parameter("search"), limit));
  co_return make_json_response(json::value_from(list));
}

/// Does not involve the member's thread: an outage or a long load must not get the process killed.
Task<ApiResult> check_health(const ApiRequest& /*request*/) {
  co_return make_response("text/plain; charset=utf-8", Bytes(std::string("ok\n")));
}

Task<ApiResult> get_metrics(Readiness host, const ListenerMetrics& metrics) {
  MetricFamilies families = make_member_metrics(co_await observe_member(host.member));
  if (host.mount != nullptr)
    families.append_range(make_mount_metrics(co_await host.mount->get_status()));
  // A member that is not live has no tables, and `member_state` says so.
  if (Result<std::vector<MemberTable>> tables = co_await list_member_tables(host))
    families.append_range(make_table_metrics(*std::move(tables)));
  families.append_range(metrics.api.collect_families());
  families.append_range(metrics.gateway.collect_families());
  co_return make_response("text/plain; version=0.0.4; charset=utf-8",
                          Bytes(prometheus::TextSerializer().Serialize(families)));
}

}  // namespace

void add_monitoring_routes(Router& router, const ListenerMetrics& metrics, fuse::Mount* mount,
                           clickhouse::AgentThread* agent) {
  router.add_route({"GET", "/v1/status", std::bind_front(get_status, mount, agent)});
  router.add_route({"GET", "/v1/health", std::bind_front(get_health, mount, agent)});
  router.add_route({"GET",
                    "/v1/health/tables",
                    std::bind_front(get_table_health, mount, agent),
                    {"search", "limit"}});
  router.add_route({"GET", "/metrics", [&metrics, mount, agent](const ApiRequest& request) {
                      return get_metrics({request.member, mount, agent}, metrics);
                    }});
  router.add_route(
      {.method = "GET", .pattern = "/healthz", .handler = check_health, .is_public = true});
}

}  // namespace blobpool::server
