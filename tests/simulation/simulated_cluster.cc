#include "simulation/simulated_cluster.h"

#include <cstdlib>

#include "pool/pool.h"
#include "refs/log/log_reader.h"
#include "refs/state/namespace_state.h"
#include "simulation/checkers/failover_checker.h"
#include "simulation/checkers/handover_checker.h"
#include "simulation/checkers/recovery_checker.h"
#include "simulation/checkers/replication_checker.h"
#include "simulation/random_choice.h"
#include "simulation/safety_rules.h"
#include "simulation/temporary_directory.h"
#include "store/scheduler/request_scheduler.h"
#include "support/store_fixture.h"

namespace blobpool::simulation {
namespace {

constexpr std::string_view kLocation = "s3://bucket/pool";
constexpr std::string_view kOperatorName = "operator";
constexpr Duration kRestartTimeout = 8s;
constexpr Duration kMaxTakeoverTimeout = 2s;

}  // namespace

SimulatedCluster::SimulatedCluster(Scenario scenario)
    : scenario_(std::move(scenario)),
      loop_(scenario_.seed),
      recorder_([this] { return loop_.get_time(); }, scenario_.is_verbose),
      history_{.grace_windows = {scenario_.gc_grace},
               .store_clock_skew = scenario_.store_clock_skew},
      driver_(loop_.add_process()),
      bucket_(loop_
                  .add_process({.wall_clock_jitter = scenario_.store_clock_skew / 2,
                                .wall_clock_jitter_period = scenario_.store_node_period})
                  .get_runtime(),
              scenario_.bucket),
      operator_store_(get_runtime(), bucket_, std::string(kOperatorName)),
      network_(get_runtime(), recorder_, history_),
      write_checker_(recorder_, history_),
      bucket_checker_(loop_, recorder_, history_, bucket_,
                      {std::bind_front(&SimulatedCluster::check_transaction, this),
                       std::bind_front(&WriteChecker::remove_lost_matches, &write_checker_),
                       std::bind_front(&SimulatedCluster::load_rebuilt_head, this)}) {
  set_disabled_rule(scenario_.disabled_rule);
  if (scenario_.cache_size > 0) disk_directory_ = create_temporary_directory();
  recorder_.record_event("{}", describe_scenario(scenario_));
}

SimulatedCluster::~SimulatedCluster() {
  servers_.clear();
  if (!disk_directory_.empty()) std::filesystem::remove_all(disk_directory_);
}

RunResult SimulatedCluster::run_script(const std::function<Task<>()>& script) {
  bool is_finished = false;
  get_runtime().spawn([&]() -> Task<> {
    const Status status = co_await create_pool();
    BLOBPOOL_ASSERT(status.has_value());
    co_await script();
    is_finished = true;
  });
  if (!loop_.run_until([&] { return is_finished || recorder_.has_violation(); })) {
    recorder_.report_violation("livelock", "virtual time does not advance");
  }
  RunResult result = recorder_.finish();
  if (!loop_.stop_processes() && !result.violation) {
    result.violation = {"task_leak", "a task has not ended after its runtime has stopped"};
  }
  return result;
}

Task<Status> SimulatedCluster::create_pool() {
  CO_RETURN_IF_ERROR(
      co_await Pool::initialize(get_runtime(), operator_store_, std::string(kLocation),
                                {scenario_.lease_ttl, scenario_.gc_grace}, kNoDeadline));
  co_return Status();
}

Server& SimulatedCluster::start_server(MemberScenario& member, std::string disk) {
  RandomGenerator& random = get_random();
  const std::string name = fmt::format("{}{}", member.name, servers_.size() + 1);
  Process& process = loop_.add_process(
      {.clock_drift = scenario_.max_clock_drift * draw_value(random, {-1, 0, 1}),
       .max_offload_delay = scenario_.max_offload_delay,
       .monotonic_offset = draw_duration(random, 1s, 1000h),
       .wall_clock_offset = draw_value<Duration>(random, {0s, 0s, -48h, 7s, 48h})});
  Runtime& runtime = process.get_runtime();
  configure_runtime(runtime, name, member);
  ProcessHistory& history =
      history_.processes[name] = {.name = name,
                                  .member = member.name,
                                  .process = &process,
                                  .has_peer_endpoint = member.has_peer_endpoint,
                                  .configured_rules = member.follow_rules};
  const std::string address = history.address = network_.find_free_address();
  Server& server = servers_.emplace_back(member, process, history, disk.empty() ? name : disk,
                                         address, emulator::SimulatedStore(runtime, bucket_, name),
                                         Network::Transport(network_, runtime, address, kLocation));
  recorder_.record_event("{} starts: disk={} address={} follow_rules={}", name, server.disk,
                         member.has_peer_endpoint ? address : "",
                         describe_rules(member.follow_rules));

  history.registers =
      registers_by_disk_.try_emplace(server.disk, std::make_shared<RegisterMemory>()).first->second;
  server.engine->state = engine_state_;
  server.member =
      create_member(
          {runtime, server.store, server.transport, std::string(kLocation), server.disk,
           scenario_.tuning, std::make_shared<DiskQueue>(), history.registers},
          {.name = member.name,
           .advertised_url = member.has_peer_endpoint ? address : "",
           .state_directory = disk_directory_.empty() ? "" : disk_directory_ / server.disk,
           .follow_rules = member.follow_rules,
           .cache_size = scenario_.cache_size,
           .is_gc_enabled = member.is_gc_enabled,
           .takeover_timeout = member.takeover_timeout,
           .failover_members = member.failover_members,
           .restart_timeout = kRestartTimeout,
           .failover_engine = server.engine})
          .value();
  network_.add_listener(address, {&runtime, server.member.get(), kLocation});
  if (start_observer_) start_observer_(server);
  return server;
}

void SimulatedCluster::configure_runtime(Runtime& runtime, const std::string& process_name,
                                         const MemberScenario& member) {
  runtime.set_probe_observer([this, process_name, &member](std::string_view probe) {
    recorder_.record_probe(process_name, probe);
    if (probe.starts_with("failover_of_"))
      history_.requested_promotions.insert({member.failover_members.front(), member.name, "*"});
    if (probe == "failover_of_member") {
      check_failover_cause(recorder_, history_, history_.processes.at(process_name),
                           member.failover_members.front(), get_time() - kMaxTakeoverTimeout);
    }
    if (probe == "registers_served")
      history_.processes.at(process_name).registers_served_at = get_time();
    if (probe == "batch_confirmed_by_renewal")
      history_.processes.at(process_name).is_confirming_by_renewal = true;
    if (probe == "gc_rounds_disagree") {
      recorder_.report_violation("gc_rounds_disagree", "process={}", process_name);
    }
  });
}

void SimulatedCluster::suspend_failovers() {
  engine_state_ = EngineState::stale;
  for (const Server& server : servers_) server.engine->state = engine_state_;
}

void SimulatedCluster::kill_server(Server& server) {
  recorder_.record_event("{} is killed", server.get_name());
  server.process.stop();
}

void SimulatedCluster::reboot_machine(const std::string& disk) {
  recorder_.record_event("the machine of disk={} reboots", disk);
  registers_by_disk_.erase(disk);
}

std::vector<Server*> SimulatedCluster::list_running_servers(std::string_view member) {
  std::vector<Server*> running;
  for (Server& server : servers_) {
    if (server.is_running() && (member.empty() || server.scenario.name == member)) {
      running.push_back(&server);
    }
  }
  return running;
}

// No member may act on the head before the checkers know its state, so this reads a copy of the
// metadata, without faults and without advancing the time.
void SimulatedCluster::load_rebuilt_head(const Head& head) {
  testing::StoreFixture copy;
  for (const std::string prefix : {"pool/", "logs/"}) {
    for (const std::string& key : bucket_.list_keys(prefix))
      copy.bucket.put_body(key, bucket_.find_body(key).value());
  }
  const auto pool =
      copy.time.run(Pool::open(copy.runtime, copy.store, std::string(kLocation), kNoDeadline));
  std::vector<NamedRef> refs;
  const auto summary = copy.time.run(
      scan_refs(*pool.value(), head, {}, [&](std::vector<NamedRef> page) -> Task<Status> {
        refs.append_range(page);
        co_return Status();
      }));
  copy.time.stop();
  bucket_checker_.rebuild_history(head, refs, summary.value());
}

void SimulatedCluster::check_transaction(NamespaceHistory& own, const ProcessHistory& writer,
                                         const Transaction& transaction) {
  if (recorder_.has_violation()) return;
  check_table_writers(recorder_, history_, own, transaction);
  if (transaction.follow_rules) {
    recorder_.record_event("    follows {}", describe_rules(transaction.follow_rules->current));
    ++history_.rule_change_count;
    check_follow_rules(recorder_, own, writer);
  }
  if (transaction.cursor) {
    check_replicated_transaction(recorder_, history_, own, writer, transaction,
                                 *transaction.cursor);
  } else if (!record_reissue(recorder_, history_, own, transaction) &&
             !is_drop_of_lost_parts(history_, transaction)) {
    write_checker_.check_transaction(own, writer);
  }
}

}  // namespace blobpool::simulation
