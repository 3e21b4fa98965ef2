#include "simulation/faults/divergence_repairer.h"

#include "format/pool.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {

DivergenceRepairer::DivergenceRepairer(SimulatedCluster& cluster, LivenessChecker& liveness,
                                       const MemberScenario& member)
    : cluster_(cluster), liveness_(liveness), member_(member) {
  cluster.get_runtime().spawn(poll_state());
}

Task<> DivergenceRepairer::finish_repairs() {
  const auto& lost_states = cluster_.get_history().find_namespace(member_.name)->lost_states;
  co_await liveness_.wait_for_collector("divergence_remains", [&]() -> Task<std::string> {
    for (MemberScenario& follower : cluster_.get_scenario().members) {
      const Server* server = co_await liveness_.find_live_server(follower);
      if (server == nullptr) co_return fmt::format("member={} is not live", follower.name);
      const MemberStatus status = co_await server->member->get_status();
      if (status.mount_error) co_return format_as(*status.mount_error);
      for (const FollowStatistics& source : status.statistics.replication.sources) {
        if (source.source == member_.name && lost_states.contains(source.applied_sequence)) {
          co_return fmt::format("member={} is at sequence={}", follower.name,
                                source.applied_sequence);
        }
      }
    }
    co_return is_diverged() || running_repair_count_ > 0 ? "no repair ends" : "";
  });
  is_stopped_ = true;
}

bool DivergenceRepairer::is_diverged() const {
  const Bytes body = cluster_.get_bucket().find_body(std::string(kPoolStateKey)).value();
  return decode_pool_state(body).value().find_registration(member_.name)->is_diverged();
}

Task<> DivergenceRepairer::poll_state() {
  RandomGenerator& random = cluster_.get_random();
  while (!is_stopped_) {
    // Only the member's own process reaches it without a peer endpoint.
    const std::vector<Server*> servers =
        cluster_.list_running_servers(member_.has_peer_endpoint ? "" : member_.name);
    if (is_diverged() && !servers.empty()) {
      ++running_repair_count_;
      cluster_.get_runtime().spawn(repair_pool(*draw_element(random, servers)));
    }
    co_await cluster_.get_runtime().sleep_for(draw_duration(random, 1s, 5s));
  }
}

Task<> DivergenceRepairer::repair_pool(Server& server) {
  if (const auto maintenance = co_await server.member->get_maintenance()) {
    const auto report = co_await (*maintenance)->repair_pool({});
    cluster_.get_recorder().record_event("{} repairs the pool: {}", server.get_name(),
                                         report ? "ok" : format_as(report.error()));
    if (!report && !report.error().is_transient()) {
      cluster_.get_recorder().report_violation("permanent_error_in_maintenance", "{}",
                                               report.error());
    }
  }
  --running_repair_count_;
}

}  // namespace blobpool::simulation
