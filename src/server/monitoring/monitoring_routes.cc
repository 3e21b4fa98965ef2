// The member's status, metrics and probes.

#include <prometheus/text_serializer.h>

#include "api/error_mapping.h"
#include "server/follow_rules.h"
#include "server/routes/routes.h"

namespace blobpool::server {
namespace {

json::value describe_status(const MemberStatus& status) {
  json::array sources;
  for (const FollowStatistics& source : status.statistics.replication.sources) {
    sources.push_back({{"member", source.source},
                       {"lag_seconds", to_seconds(source.lag)},
                       {"is_peer_connected", source.is_peer_connected}});
  }
  const StoreHealthStatus& store = status.statistics.store.health;
  return {{"member", status.name},
          {"state", get_member_state_name(status.state)},
          {"epoch", status.epoch},
          {"generation", status.generation},
          {"lease_lapse_count", status.lease_lapse_count},
          {"table_count", status.table_count},
          {"part_count", status.part_count},
          {"is_gc_leader", status.is_gc_leader},
          {"bytes", status.byte_count},
          {"lease_margin_seconds", to_seconds(status.statistics.refs.lease_margin)},
          {"follows", json::value_from(format_follow_rules(status.follow_rules))},
          {"sources", std::move(sources)},
          {"uncommitted_relink_age_seconds",
           to_seconds(status.statistics.replication.uncommitted_relink_age)},
          {"has_successor", status.has_successor},
          {"void_snapshots", json::value_from(status.void_snapshots)},
          {"unknown_sources", json::value_from(status.unknown_sources)},
          {"conflicted_part_count", status.conflicted_part_count},
          {"conflicted_tables", json::value_from(status.conflicted_tables)},
          {"store",
           {{"state", get_store_state_name(store.state)},
            {"state_age_seconds", to_seconds(store.state_age)},
            {"last_error", store.last_error}}},
          {"mount_error",
           status.mount_error ? api::encode_error(*status.mount_error).at("error") : json::value()},
          {"version", BLOBPOOL_VERSION}};
}

http::ServerResponse make_text_response(std::string text) {
  return make_response("text/plain; charset=utf-8", Bytes(std::move(text)));
}

Task<ApiResult> get_status(const ApiRequest& request) {
  co_return make_json_response(describe_status(co_await request.member.get_status()));
}

/// Does not involve the member's thread: an outage or a long load must not get the process killed.
Task<ApiResult> check_health(const ApiRequest& /*request*/) {
  co_return make_text_response("ok\n");
}

Task<ApiResult> check_readiness(Member& member, const DrainGate& gate, fuse::Mount* mount) {
  if (gate.is_closed()) co_return make_error(ErrorCode::not_mounted, "the member is shutting down");
  const MemberState state = (co_await member.get_status()).state;
  if (state != MemberState::live) {
    co_return make_error(ErrorCode::not_mounted, "state={}", get_member_state_name(state));
  }
  if (mount != nullptr && !(co_await mount->get_status()).is_mounted) {
    co_return make_error(ErrorCode::not_mounted, "the directory of --mount is not mounted");
  }
  co_return make_text_response("ok\n");
}

Task<ApiResult> get_metrics(Member& member, const RequestMetrics& metrics, fuse::Mount* mount) {
  MetricFamilies families = make_member_metrics(co_await observe_member(member));
  if (mount != nullptr) families.append_range(make_mount_metrics(co_await mount->get_status()));
  families.append_range(metrics.collect_families());
  co_return make_response("text/plain; version=0.0.4; charset=utf-8",
                          Bytes(prometheus::TextSerializer().Serialize(families)));
}

}  // namespace

void add_monitoring_routes(Router& router, const RequestMetrics& metrics, const DrainGate& gate,
                           fuse::Mount* mount) {
  router.add_route({"GET", "/v1/status", get_status});
  router.add_route({"GET", "/metrics", [&metrics, mount](const ApiRequest& request) {
                      return get_metrics(request.member, metrics, mount);
                    }});
  router.add_route(
      {.method = "GET", .pattern = "/healthz", .handler = check_health, .is_public = true});
  router.add_route({.method = "GET",
                    .pattern = "/readyz",
                    .handler =
                        [&gate, mount](const ApiRequest& request) {
                          return check_readiness(request.member, gate, mount);
                        },
                    .is_public = true});
}

}  // namespace blobpool::server
