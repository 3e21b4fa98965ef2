// The member's status, metrics and probes.

#include <prometheus/text_serializer.h>

#include "clickhouse/agent/agent_thread.h"
#include "server/monitoring/health.h"
#include "server/pool_documents.h"
#include "server/routes/routes.h"

namespace blobpool::server {
namespace {

constexpr Duration kPeerStatusTimeout = 2s;

/// The host's problems are sampled, but a client whose statement has just failed must find its
/// table in doubt.
Task<MemberStatus> fetch_status(Member& member, fuse::Mount* mount,
                                clickhouse::AgentThread* agent) {
  std::optional<HealthProblem> problem;
  if (agent != nullptr && (co_await mount->get_status()).is_mounted)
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

/// Does not involve the member's thread: an outage or a long load must not get the process killed.
Task<ApiResult> check_health(const ApiRequest& /*request*/) {
  co_return make_response("text/plain; charset=utf-8", Bytes(std::string("ok\n")));
}

Task<ApiResult> get_metrics(Member& member, const ListenerMetrics& metrics, fuse::Mount* mount) {
  MetricFamilies families = make_member_metrics(co_await observe_member(member));
  if (mount != nullptr) families.append_range(make_mount_metrics(co_await mount->get_status()));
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
  router.add_route({"GET", "/metrics", [&metrics, mount](const ApiRequest& request) {
                      return get_metrics(request.member, metrics, mount);
                    }});
  router.add_route(
      {.method = "GET", .pattern = "/healthz", .handler = check_health, .is_public = true});
}

}  // namespace blobpool::server
