#include "simulation/faults/divergence_repairer.h"

#include "format/pool.h"
#include "simulation/faults/member_drop.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {

DivergenceRepairer::DivergenceRepairer(SimulatedCluster& cluster, LivenessChecker& liveness,
                                       MemberScenario& member)
    : cluster_(cluster), liveness_(liveness), member_(member) {
  cluster.get_runtime().spawn(poll_state());
}

Task<> DivergenceRepairer::finish_repairs() {
  co_await liveness_.wait_for_collector("divergence_remains", [&]() -> Task<std::string> {
    for (MemberScenario& follower : cluster_.get_scenario().members) {
      const Server* server = co_await liveness_.find_live_server(follower);
      if (server == nullptr) co_return fmt::format("member={} is not live", follower.name);
      const MemberStatus status = co_await server->member->get_status();
      if (status.mount_error) co_return format_as(*status.mount_error);
      for (const FollowStatistics& source : status.statistics.replication.sources) {
        if (source.source == member_.name && !namespace_.is_retired() &&
            namespace_.lost_states.contains(source.applied_sequence)) {
          co_return fmt::format("member={} is at sequence={}", follower.name,
                                source.applied_sequence);
        }
      }
    }
    co_return is_diverged() || is_refused_ || running_repair_count_ > 0 ? "no repair ends" : "";
  });
  is_stopped_ = true;
}

bool DivergenceRepairer::is_diverged() const {
  if (namespace_.is_retired()) return false;
  const Bytes body = cluster_.get_bucket().find_body(std::string(kPoolStateKey)).value();
  return decode_pool_state(body).value().find_registration(member_.name)->is_diverged();
}

Task<> DivergenceRepairer::poll_state() {
  RandomGenerator& random = cluster_.get_random();
  while (!is_stopped_) {
    if (is_refused_) co_await replace_member();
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
    if (has_error(report, ErrorCode::conflict)) {
      check_refusal(report.error());
      is_refused_ = is_refused_ || !namespace_.is_retired();
    } else if (!report && !report.error().is_transient()) {
      cluster_.get_recorder().report_violation("permanent_error_in_maintenance", "{}",
                                               report.error());
    }
  }
  --running_repair_count_;
}

void DivergenceRepairer::check_refusal(const Error& error) {
  const PoolHistory& history = cluster_.get_history();
  const auto has_lost_ref = [&](const RefSet& refs) {
    return std::ranges::any_of(history.catalog.list_ids(refs), [&](RefId id) {
      const Version& version = history.catalog.get_ref(id).ref.version;
      return version.origin == namespace_.id && namespace_.lost_states.contains(version.sequence);
    });
  };
  for (const auto& [id, other] : history.namespaces) {
    if (!error.message.contains(fmt::format("member={} has merged", other.member))) continue;
    for (const auto& [previous, state] : other.states | std::views::pairwise) {
      if (!state.relinked_from && has_lost_ref(previous.live & ~state.live)) return;
    }
  }
  cluster_.get_recorder().report_violation("repair_refused", "{}", error);
}

Task<> DivergenceRepairer::replace_member() {
  Runtime& runtime = cluster_.get_runtime();
  cluster_.get_recorder().record_probe("operator", "diverged_member_dropped");
  // The kill is a fault, and the drop must wait for the end of the lease.
  liveness_.set_fault_end_time(cluster_.get_time() + cluster_.get_scenario().lease_ttl);
  for (bool is_dropped = false; !is_dropped;) {
    for (Server* server : cluster_.list_running_servers(member_.name))
      cluster_.kill_server(*server);
    if (const std::vector<Server*> servers = cluster_.list_running_servers(); !servers.empty()) {
      Server& server = *draw_element(cluster_.get_random(), servers);
      is_dropped = (co_await drop_member_on(cluster_, server, member_.name, true)).has_value();
    }
    co_await runtime.sleep_for(5s);
  }
  if (cluster_.list_running_servers(member_.name).empty()) cluster_.start_server(member_);
  is_refused_ = false;
}

}  // namespace blobpool::simulation
