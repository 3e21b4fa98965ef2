#include "simulation/checkers/liveness_checker.h"

#include <algorithm>
#include <ranges>

#include "simulation/checkers/replication_checker.h"
#include "simulation/faults/member_drop.h"

namespace blobpool::simulation {
namespace {

constexpr Duration kPollInterval = 100ms;
// With the smallest sizes, a round has hundreds of dependent requests.
constexpr Duration kGenerationTimeout = 180s;
// It also has thousands of dependent offloads, for which kGenerationTimeout allows this
// `max_offload_delay`.
constexpr Duration kReferenceOffloadDelay = 20ms;
constexpr int kMaxExtensionCount = 10;

/// Virtual time, less the part of the background workers' delays that is due to a
/// `max_offload_delay` above kReferenceOffloadDelay. It runs at full rate while they are idle, and
/// never stops, so both a deadlock and a livelock reach a timeout.
TimePoint get_scaled_time(SimulatedCluster& cluster) {
  const Duration max_delay =
      std::max(cluster.get_scenario().max_offload_delay, kReferenceOffloadDelay);
  const double excess_fraction = 1 - (to_seconds(kReferenceOffloadDelay) / to_seconds(max_delay));
  return cluster.get_time() -
         from_seconds(excess_fraction * to_seconds(cluster.get_background_busy_duration()));
}

}  // namespace

Task<> LivenessChecker::wait_until(std::string check, Duration timeout,
                                   std::function<Task<std::string>()> find_unmet_condition,
                                   TimeoutOptions options) {
  Runtime& runtime = cluster_.get_runtime();
  // A watchdog, because `find_unmet_condition` itself may hang.
  const Future<bool> is_clear(runtime);
  const auto unmet_condition = std::make_shared<std::string>("a call does not return");
  runtime.spawn([=, &cluster = cluster_, &fault_end_time = fault_end_time_,
                 start_time = fault_end_time_]() mutable -> Task<> {
    const auto get_time = [&] {
      return options.scales_offload_delays ? get_scaled_time(cluster) : cluster.get_time();
    };
    for (int count = 0;;) {
      co_await cluster.get_runtime().sleep_until(start_time);
      for (const TimePoint deadline = get_time() + timeout; get_time() < deadline;) {
        if (co_await is_clear.wait(cluster.get_time() + (deadline - get_time()))) co_return;
      }
      // The timeout counts from the end of the last fault, which may have begun during the wait.
      if (std::exchange(start_time, fault_end_time) < fault_end_time) continue;
      const bool is_deleting = cluster.get_delete_generation() + 1 >= cluster.get_generation();
      if (is_deleting && count++ < options.max_extension_count) continue;
      cluster.get_recorder().report_violation(check, "{}", *unmet_condition);
    }
  });
  while (!(*unmet_condition = co_await find_unmet_condition()).empty())
    co_await runtime.sleep_for(kPollInterval);
  is_clear.set_value(true);
}

Task<> LivenessChecker::wait_for_collector(
    std::string check, std::function<Task<std::string>()> find_unmet_condition) {
  return wait_until(std::move(check), kGenerationTimeout, std::move(find_unmet_condition),
                    {.scales_offload_delays = true, .max_extension_count = kMaxExtensionCount});
}

Task<Server*> LivenessChecker::find_live_server(MemberScenario& member) {
  for (Server* server : cluster_.list_running_servers(member.name)) {
    const MemberStatus status = co_await server->member->get_status();
    if (status.state == MemberState::live) co_return server;
    const auto is_dropped = [&](const auto& entry) {
      return entry.second.member == member.name && entry.second.is_retired();
    };
    // A member that was dropped rejoins by a restart. No other failure may need one.
    if (status.has_failed && std::ranges::any_of(cluster_.get_history().namespaces, is_dropped)) {
      cluster_.kill_server(*server);
      cluster_.start_server(member, server->disk);
    }
  }
  co_return nullptr;
}

Task<> LivenessChecker::run_on_member(MemberScenario& member, std::string check, Duration timeout,
                                      std::function<Task<Status>(Server&)> operation) {
  co_await wait_until(check, timeout, [&]() -> Task<std::string> {
    Server* server = co_await find_live_server(member);
    if (server == nullptr) co_return fmt::format("member={} is not live", member.name);
    const Status status = co_await server->get_runtime().call(operation(*server));
    co_return status ? "" : fmt::format("process={}: {}", server->get_name(), status.error());
  });
}

Task<> LivenessChecker::run_on_members(std::string check, Duration timeout,
                                       std::function<Task<Status>(Server&)> operation) {
  std::vector<MemberScenario>& members = cluster_.get_scenario().members;
  std::ignore =
      co_await run_in_parallel(cluster_.get_runtime(), members.size(), members.size(),
                               [&](std::size_t index) -> Task<Status> {
                                 co_await run_on_member(members[index], check, timeout, operation);
                                 co_return Status();
                               });
}

Task<> LivenessChecker::check_recovery_of(MemberScenario& member) {
  return run_on_member(member, "no_recovery", kRecoveryTimeout,
                       std::bind_front(&LivenessChecker::write_and_read, this));
}

Task<> LivenessChecker::check_recovery() {
  return run_on_members("no_recovery", kRecoveryTimeout,
                        std::bind_front(&LivenessChecker::write_and_read, this));
}

Task<Status> LivenessChecker::write_and_read(Server& server) {
  constexpr std::uint64_t kFirstSeed = 1'000'000;
  const RefName name(kTables.front(), fmt::format("recovery_{}", ++write_count_));
  Write write{{InsertStep{name}}, {.files = {{"file", {kFirstSeed + write_count_, 100}}}}};
  Client client(cluster_, server);
  const Result<Acknowledgement> result = co_await client.attempt_write(write);
  // The WriteChecker has verified that the member has handed the table over.
  if (has_error(result, ErrorCode::conflict)) co_return co_await client.read_all_parts();
  CO_RETURN_IF_ERROR(result);
  co_return co_await client.read_part(name, /*is_whole=*/true);
}

Task<> LivenessChecker::complete_promotions() {
  return run_on_members(
      "promotion_incomplete", kRecoveryTimeout, [](Server& server) -> Task<Status> {
        // The update that records a move can land after every member has given it up.
        CO_ASSIGN_OR_RETURN(const auto tables, co_await server.member->list_catalog());
        for (const CatalogTable& table : tables) {
          if (table.is_ambiguous && table.writers.front() == server.scenario.name)
            co_return make_error(ErrorCode::conflict, "table={} is ambiguous", table.name);
          if (std::ranges::contains(table.pending_moves, server.scenario.name,
                                    &TableMove::new_writer))
            co_return make_error(ErrorCode::overloaded, "table={} is still moving", table.name);
        }
        co_return Status();
      });
}

Task<> LivenessChecker::wait_until_converged() {
  const PoolHistory& history = cluster_.get_history();
  co_await wait_until("no_convergence", kConvergenceTimeout, [&]() -> Task<std::string> {
    std::vector<std::pair<const Server*, std::vector<FollowRule>>> followers;
    for (MemberScenario& member : cluster_.get_scenario().members) {
      const Server* server = co_await find_live_server(member);
      if (server == nullptr) co_return fmt::format("member={} is not live", member.name);
      followers.emplace_back(server, (co_await server->member->get_status()).follow_rules);
    }
    for (const auto& [server, rules] : followers) {
      const NamespaceHistory& own = *server->history.mounted_namespace;
      if (!are_equivalent(rules, own.states.back().follow_rules.current)) {
        co_return fmt::format("process={} has other follow rules than its log", server->get_name());
      }
      if (std::string lag = find_lag(history, own); !lag.empty()) co_return lag;
    }
    co_return "";
  });
}

Task<> LivenessChecker::check_convergence() {
  co_await wait_until_converged();
  co_await run_on_members("unreadable_part", kConvergenceTimeout,
                          [this](Server& server) -> Task<Status> {
                            co_return co_await Client(cluster_, server).read_all_parts();
                          });
  co_await check_agreement();
}

Task<> LivenessChecker::check_agreement() {
  const RefCatalog& catalog = cluster_.get_history().catalog;
  return wait_until("members_disagree", kConvergenceTimeout, [&]() -> Task<std::string> {
    std::map<std::vector<RefId>, std::pair<Hash, bool>> shown_contents;
    for (Server* server : cluster_.list_running_servers()) {
      for (const std::string& table : kTables) {
        const auto parts = co_await server->member->list_parts(table, {});
        if (!parts) continue;
        const RefSet& live = server->history.mounted_namespace->states.back().live;
        std::map<std::string, std::vector<RefId>> ids_by_part;
        for (const RefId id : catalog.list_ids(live & catalog.get_table_refs(table))) {
          ids_by_part[catalog.get_ref(id).part].push_back(id);
        }
        for (const PartInfo& part : *parts) {
          const std::pair content(part.content_hash, part.is_conflicted);
          if (shown_contents.try_emplace(ids_by_part[part.name], content).first->second == content)
            continue;
          co_return fmt::format("process={} table={} part={}", server->get_name(), table,
                                part.name);
        }
      }
    }
    co_return "";
  });
}

Task<std::string> LivenessChecker::kill_member(MemberScenario& member) {
  const Server* live_server = co_await find_live_server(member);
  for (Server* server : cluster_.list_running_servers(member.name)) cluster_.kill_server(*server);
  co_return live_server == nullptr ? "" : live_server->disk;
}

Task<> LivenessChecker::drop_member(MemberScenario& member, MemberScenario& new_writer) {
  co_await kill_member(member);
  co_await wait_until("member_drop_refused", cluster_.get_scenario().lease_ttl + kRecoveryTimeout,
                      [&]() -> Task<std::string> {
                        Server* server = co_await find_live_server(new_writer);
                        if (server == nullptr) co_return "the new writer is not live";
                        const Status status =
                            co_await drop_member_on(cluster_, *server, member.name, true);
                        if (!status) follow_released_table(cluster_, status.error());
                        co_return status ? "" : format_as(status.error());
                      });
}

Task<> LivenessChecker::check_cold_restart(bool has_empty_disks) {
  for (MemberScenario& member : cluster_.get_scenario().members) {
    const std::string disk = co_await kill_member(member);
    cluster_.start_server(member, has_empty_disks ? "" : disk);
  }
  co_await run_on_members("no_recovery", kRecoveryTimeout,
                          [](Server&) -> Task<Status> { co_return Status(); });
  co_await check_convergence();
  Server& server = *cluster_.list_running_servers().front();
  const auto run_fsck = [&]() -> Task<std::string> {
    Client client(cluster_, server);
    const Status status = co_await server.get_runtime().call(client.check_pool(/*is_deep=*/false));
    co_return status ? "" : format_as(status.error());
  };
  co_await wait_until("fsck_failed", kGenerationTimeout, run_fsck, {.scales_offload_delays = true});
}

}  // namespace blobpool::simulation
