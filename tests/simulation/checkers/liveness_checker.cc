#include "simulation/checkers/liveness_checker.h"

#include <algorithm>
#include <ranges>

#include "simulation/checkers/replication_checker.h"

namespace blobpool::simulation {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRecoveryTimeout = 30s;
constexpr Duration kConvergenceTimeout = 30s;
// With the smallest sizes, a round has hundreds of dependent requests.
constexpr Duration kGenerationTimeout = 180s;
// It also has thousands of dependent offloads, for which kGenerationTimeout allows this
// `max_offload_delay`.
constexpr Duration kReferenceOffloadDelay = 20ms;
// The collector lists an idle pool in every twelfth generation.
constexpr Generation kMaxIdleGenerationCount = 16;
// With the smallest delete lists, the backlog of a long run takes hundreds of generations.
constexpr Generation kMaxReclamationGenerationCount = 1000;
constexpr int kMaxExtensionCount = 10;

std::uint64_t count_transactions(const PoolHistory& history) {
  std::uint64_t count = 0;
  for (const auto& [id, entry] : history.namespaces) count += entry.get_sequence();
  return count;
}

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

Task<> LivenessChecker::wait_until_clear(std::string check, Duration timeout,
                                         std::function<Task<std::string>()> find_obstacle,
                                         TimeoutOptions options) {
  Runtime& runtime = cluster_.get_runtime();
  // A watchdog, because `find_obstacle` itself may hang.
  const Future<bool> is_clear(runtime);
  const auto obstacle = std::make_shared<std::string>("a call does not return");
  runtime.spawn([=, &cluster = cluster_]() -> Task<> {
    const auto get_time = [&] {
      return options.scales_offload_delays ? get_scaled_time(cluster) : cluster.get_time();
    };
    for (int count = 0;; ++count) {
      for (const TimePoint deadline = get_time() + timeout; get_time() < deadline;) {
        if (co_await is_clear.wait(cluster.get_time() + (deadline - get_time()))) co_return;
      }
      const bool is_deleting = cluster.get_delete_generation() + 1 >= cluster.get_generation();
      if (is_deleting && count < options.max_extension_count) continue;
      cluster.get_recorder().report_violation(check, "{}", *obstacle);
    }
  });
  while (!(*obstacle = co_await find_obstacle()).empty()) co_await runtime.sleep_for(kPollInterval);
  is_clear.set_value(true);
}

Task<> LivenessChecker::wait_for_collector(std::string check,
                                           std::function<Task<std::string>()> find_obstacle) {
  return wait_until_clear(
      std::move(check), kGenerationTimeout, std::move(find_obstacle),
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
  co_await wait_until_clear(check, timeout, [&]() -> Task<std::string> {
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
  CO_RETURN_IF_ERROR(co_await client.attempt_write(write));
  co_return co_await client.read_part(name, /*is_whole=*/true);
}

Task<> LivenessChecker::wait_until_converged() {
  const PoolHistory& history = cluster_.get_history();
  co_await wait_until_clear("no_convergence", kConvergenceTimeout, [&]() -> Task<std::string> {
    std::vector<std::pair<const Server*, std::vector<FollowRule>>> followers;
    for (MemberScenario& member : cluster_.get_scenario().members) {
      const Server* server = co_await find_live_server(member);
      if (server == nullptr) co_return fmt::format("member={} is not live", member.name);
      followers.emplace_back(server, (co_await server->member->get_status()).follow_rules);
    }
    for (const auto& [server, rules] : followers) {
      if (!has_converged(history, *server->history.mounted_namespace, rules)) {
        co_return fmt::format("process={} lags behind its sources", server->get_name());
      }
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
}

Task<> LivenessChecker::check_cold_restart(bool has_empty_disks) {
  for (MemberScenario& member : cluster_.get_scenario().members) {
    const Server* live_server = co_await find_live_server(member);
    for (Server* server : cluster_.list_running_servers(member.name)) cluster_.kill_server(*server);
    cluster_.start_server(member,
                          has_empty_disks || live_server == nullptr ? "" : live_server->disk);
  }
  co_await check_convergence();
  Server& server = *cluster_.list_running_servers().front();
  const auto run_fsck = [&]() -> Task<std::string> {
    Client client(cluster_, server);
    const Status status = co_await server.get_runtime().call(client.check_pool(/*is_deep=*/false));
    co_return status ? "" : format_as(status.error());
  };
  co_await wait_until_clear("fsck_failed", kGenerationTimeout, run_fsck,
                            {.scales_offload_delays = true});
}

Task<> LivenessChecker::check_reclamation() {
  const PoolHistory& history = cluster_.get_history();
  co_await run_on_members("drop_failed", kConvergenceTimeout,
                          std::bind_front(&LivenessChecker::drop_everything, this));
  co_await wait_until_converged();
  Server& server = *cluster_.list_running_servers().front();
  Maintenance& maintenance = *(co_await server.member->get_maintenance()).value();
  co_await wait_until_clear("collector_stuck", kConvergenceTimeout, [&]() -> Task<std::string> {
    const Status status =
        co_await maintenance.configure_collector({.is_paused = false, .delete_rate_limit = 0});
    co_return status ? "" : format_as(status.error());
  });

  // Only a full round finds a PUT that has landed late, or a key that a listing has omitted.
  const Generation first_generation = cluster_.get_generation();
  const auto is_making_progress = [&] {
    const Generation generation = cluster_.get_generation();
    return generation <= std::max(first_generation, cluster_.get_delete_generation()) +
                             kMaxIdleGenerationCount &&
           generation <= first_generation + kMaxReclamationGenerationCount;
  };

  const std::uint64_t transaction_count = count_transactions(history);
  while (!find_garbage().empty() && is_making_progress()) {
    const Generation generation = cluster_.get_generation();
    co_await wait_for_collector("collector_stuck", [&]() -> Task<std::string> {
      if (cluster_.get_generation() > generation || find_garbage().empty()) co_return "";
      if (generation == first_generation + (2 * kEvidenceWindow)) {
        const auto result = co_await maintenance.collect_garbage({.is_full = true});
        if (!result) co_return format_as(result.error());
      }
      co_return fmt::format("generation={} does not end", generation);
    });
  }
  if (const std::string key = find_garbage(); !key.empty()) {
    cluster_.get_recorder().report_violation("garbage_remains", "key={} generation={}", key,
                                             cluster_.get_generation());
  }
  // Each follower may still log one resynchronization per source.
  const std::size_t member_count = cluster_.get_scenario().members.size();
  if (count_transactions(history) > transaction_count + (member_count * member_count)) {
    cluster_.get_recorder().report_violation("idle_pool_writes", "transaction_count={}",
                                             count_transactions(history) - transaction_count);
  }
}

Task<Status> LivenessChecker::drop_everything(Server& server) {
  Client client(cluster_, server);
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await server.member->list_snapshots());
  for (const SnapshotInfo& snapshot : snapshots) {
    Write write{{SnapshotStep{SnapshotStep::Kind::remove, snapshot.name}}};
    CO_RETURN_IF_ERROR(co_await client.attempt_write(write));
  }
  // The drop of a name can expose a ref that a conflict has hidden.
  while (true) {
    Write write;
    for (const std::string& table : kTables) {
      CO_ASSIGN_OR_RETURN(const std::vector<PartInfo> parts, co_await client.list_parts(table));
      for (const PartInfo& part : parts) write.steps.emplace_back(DropStep{{table, part.name}});
    }
    if (write.steps.empty()) co_return Status();
    CO_RETURN_IF_ERROR(co_await client.attempt_write(write));
  }
}

// A namespace keeps its version vectors and idempotency keys, in its checkpoint's summary.
std::string LivenessChecker::find_garbage() const {
  std::set<std::string> summary_keys;
  for (const auto& [id, history] : cluster_.get_history().namespaces) {
    const std::optional<LogObject>& summary = history.head.checkpoint.summary;
    if (summary && summary->key && !history.is_retired())
      summary_keys.insert(make_log_key(id, *summary->key));
  }
  for (const std::string prefix : {"blobs/", "index/", "logs/"}) {
    const s3::ListPage page = cluster_.get_bucket().get_objects().list_objects(
        {.prefix = prefix, .max_key_count = summary_keys.size() + 1});
    for (const s3::ListEntry& entry : page.objects) {
      if (!summary_keys.contains(entry.key)) return entry.key;
    }
  }
  return {};
}

}  // namespace blobpool::simulation
