#include "simulation/faults/fault_injector.h"

#include <algorithm>
#include <ranges>

#include "simulation/faults/member_drop.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {
namespace {

constexpr std::size_t kMaxProcessesPerMember = 2;

}  // namespace

const std::vector<FaultInjector::WeightedFault> FaultInjector::kFaults = {
    {&FaultInjector::add_error_rule, 6},         {&FaultInjector::add_delay_rule, 5},
    {&FaultInjector::add_late_write_rule, 4},    {&FaultInjector::block_uploads, 3},
    {&FaultInjector::add_listing_rule, 2},       {&FaultInjector::add_body_rule, 2},
    {&FaultInjector::refuse_connections, 2},     {&FaultInjector::add_network_fault, 4},
    {&FaultInjector::pause_process, 4},          {&FaultInjector::pause_collector, 2},
    {&FaultInjector::crash_process, 4},          {&FaultInjector::crash_all_processes, 1},
    {&FaultInjector::shut_down_process, 2},      {&FaultInjector::stop_engine, 2},
    {&FaultInjector::start_duplicate, 2},        {&FaultInjector::shift_clock, 2},
    {&FaultInjector::drop_member, 1, false},     {&FaultInjector::damage_manifest, 1, false},
    {&FaultInjector::damage_metadata, 1, false}, {&FaultInjector::copy_head_in_place, 2, false},
    {&FaultInjector::copy_pool, 1, false},       {&FaultInjector::hide_last_batch, 4},
};

FaultInjector::FaultInjector(SimulatedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_random()),
      recorder_(cluster.get_recorder()),
      fault_mix_(draw_action_mix(random_, kFaults, draw_value(random_, {0.2, 0.5, 0.8}))) {}

Task<> FaultInjector::run() {
  return inject_faults(cluster_.get_scenario().fault_duration, draw_magnitude(random_, 0.7, 7));
}

Task<> FaultInjector::run_transient_faults(Duration duration) {
  for (fault_mix_.clear(); fault_mix_.empty();) {
    fault_mix_ = draw_action_mix(random_, kFaults, 0.5);
    std::erase_if(fault_mix_, [](std::size_t index) { return !kFaults[index].is_transient; });
  }
  return inject_faults(duration, draw_magnitude(random_, 0.3, 3));
}

Task<> FaultInjector::inject_faults(Duration duration, double mean_interval_seconds) {
  Runtime& runtime = cluster_.get_runtime();
  end_time_ = runtime.get_time() + duration;
  while (true) {
    const Duration interval =
        from_seconds(-mean_interval_seconds * std::log1p(-random_.generate_fraction()));
    co_await runtime.sleep_until(std::min(end_time_, runtime.get_time() + interval));
    if (runtime.get_time() >= end_time_) break;
    (this->*kFaults[draw_element(random_, fault_mix_)].inject)();
  }
  co_await runtime.sleep_for(1ms);  // Lets the scheduled actions run.
  end_faults();
}

Task<> FaultInjector::wait_for_faulted_requests(LivenessChecker& liveness) {
  while (cluster_.get_bucket().get_faulted_request_count() > 0 &&
         cluster_.get_time() < stall_end_time_) {
    co_await cluster_.get_runtime().sleep_for(100ms);
  }
  co_await liveness.wait_for_collector("call_hangs", [this]() -> Task<std::string> {
    if (cluster_.get_bucket().get_faulted_request_count() > 0) co_return "a store request";
    const TimePoint send_time = std::max(end_time_, cluster_.get_history().unknown_promotion_time);
    if (cluster_.get_network().has_pending_request(send_time)) co_return "a peer request";
    co_return pending_drop_count_ > 0 ? "the drop of a member" : "";
  });
  if (!std::exchange(has_omitted_keys_, false)) co_return;
  for (const std::string& key : cluster_.get_bucket().list_keys("blobs/")) {
    if (!cluster_.get_bucket_checker().is_reachable(key))
      cluster_.get_history().unlisted_keys.insert(key);
  }
}

void FaultInjector::end_faults() {
  recorder_.record_event("faults end");
  cluster_.get_bucket().remove_all_faults();
  cluster_.get_network().remove_all_faults();
  for (Server* server : cluster_.list_running_servers()) {
    server->process.resume();
    server->engine->state = cluster_.get_engine_state();
    server->store.set_connection_refused(false);
  }
  for (MemberScenario& member : cluster_.get_scenario().members) {
    if (cluster_.list_running_servers(member.name).empty()) cluster_.start_server(member);
  }
}

void FaultInjector::add_network_fault() {
  using enum NetworkFault::Kind;
  const auto draw_address = [&] {
    const Server* server = draw_server();
    return server == nullptr || draw_boolean(random_, 0.4) ? "" : server->address;
  };
  const NetworkFault fault{draw_value(random_, {drop, drop, reset, delay, duplicate, corrupt}),
                           draw_address(),
                           draw_address(),
                           draw_value(random_, {0.3, 1.0, 1.0}),
                           draw_duration(random_, 20ms, 10s),
                           cluster_.get_time() + (2 * draw_fault_duration())};
  recorder_.record_event("network fault: kind={} sender={} receiver={} until {:.3f}",
                         std::to_underlying(fault.kind), fault.sender, fault.receiver,
                         to_seconds(fault.end_time.time_since_epoch()));
  cluster_.get_network().add_fault(fault);
}

void FaultInjector::pause_process() {
  interrupt_process([this](Server& server) {
    const Duration duration = draw_fault_duration();
    recorder_.record_event("{} is paused for {:.3f} s", server.get_name(), to_seconds(duration));
    server.process.pause_for(duration);
  });
}

void FaultInjector::crash_process() {
  interrupt_process([this](Server& server) {
    cluster_.kill_server(server);
    restart_later(server);
  });
}

void FaultInjector::stop_engine() {
  const Server* server = draw_server();
  if (server == nullptr) return;
  using enum EngineState;
  server->engine->state =
      draw_value(random_, {unreachable, unreachable, stale, cluster_.get_engine_state()});
  recorder_.record_event("the engine of {} has state={}", server->get_name(),
                         std::to_underlying(server->engine->state));
}

void FaultInjector::crash_all_processes() {
  for (Server* server : cluster_.list_running_servers()) {
    cluster_.kill_server(*server);
    restart_later(*server);
  }
}

void FaultInjector::shut_down_process() {
  Server* server = draw_server();
  if (server == nullptr) return;
  recorder_.record_event("{} shuts down", server->get_name());
  const Duration timeout = draw_duration(random_, 100ms, 5s);
  // As a service manager, kills the process if it takes too long.
  const auto end_process = [this, server, has_ended = std::make_shared<bool>()] {
    if (std::exchange(*has_ended, true)) return;
    cluster_.kill_server(*server);
    restart_later(*server);
  };
  schedule_action(timeout + 1s, end_process);
  cluster_.get_runtime().spawn([=]() -> Task<> {
    std::ignore = co_await server->member->release(timeout);
    end_process();
  });
}

void FaultInjector::start_duplicate() {
  MemberScenario& member = draw_element(random_, cluster_.get_scenario().members);
  if (cluster_.list_running_servers(member.name).size() < kMaxProcessesPerMember) {
    cluster_.start_server(member);
  }
}

void FaultInjector::shift_clock() {
  interrupt_process([this](Server& server) {
    Process& process = server.process;
    process.shift_wall_clock(draw_value(random_, {-1, 1}) * draw_duration(random_, 1s, 9h));
    if (!cluster_.get_scenario().has_faulty_clocks || cluster_.get_time() >= end_time_) return;
    shift_monotonic_clock(server, draw_value(random_, {-1, 1}) * draw_fault_duration());
  });
}

void FaultInjector::shift_monotonic_clock(Server& server, Duration offset) {
  const Duration max_offset = end_time_ - cluster_.get_time();
  offset = std::clamp(offset, -max_offset, max_offset);
  if (offset < 0s) server.process.pause_for(-offset);
  recorder_.record_event("{} has its clock shifted by {:.3f} s", server.get_name(),
                         to_seconds(offset));
  (offset > 0s ? server.history.clock_jump : server.history.clock_standstill) += abs(offset);
  server.process.shift_monotonic_clock(offset);
}

// Nobody reads the head within the lease, so only the holder and the witnesses know its last batch.
// The holder stops, its last write or the reply may be late, and each other process may fail too.
void FaultInjector::hide_last_batch() {
  interrupt_process([this](Server& holder) {
    const NamespaceHistory* history = holder.history.mounted_namespace;
    if (history == nullptr || cluster_.get_time() >= end_time_) return;
    const Duration duration =
        cluster_.get_scenario().lease_ttl * draw_integer(random_, 10, 20) / 10;
    emulator::FaultRule rule{.kind = emulator::FaultKind::throttle,
                             .duration = duration,
                             .key_prefix = make_head_key(history->id),
                             .operations = {emulator::FaultOperation::get}};
    add_store_rule(rule);
    if (draw_boolean(random_, 0.8)) {
      const bool is_late = draw_boolean(random_);
      rule.kind = is_late ? emulator::FaultKind::stall : emulator::FaultKind::stall_reply;
      rule.access_key = holder.get_name();
      rule.operations = {emulator::FaultOperation::put};
      rule.duration = 1s;
      rule.delay = is_late ? duration : 1s;
      add_store_rule(rule);
    }
    schedule_action(draw_duration(random_, 1ms, 1s), [=, this, &holder] {
      for (Server* server : cluster_.list_running_servers()) {
        if (server == &holder || draw_boolean(random_, 0.3)) stop_process(*server, duration);
      }
    });
  });
}

void FaultInjector::stop_process(Server& server, Duration duration) {
  // Two overlapping suspensions would turn the monotonic clock back.
  if (cluster_.get_time() >= end_time_ || !server.process.has_run_since(cluster_.get_time()))
    return;
  if (draw_boolean(random_)) {
    cluster_.kill_server(server);
    schedule_action(draw_duration(random_, 1ms, 2 * duration),
                    [this, &server] { restart_member(server); });
  } else if (cluster_.get_scenario().has_faulty_clocks) {
    shift_monotonic_clock(server, -2 * duration);
  } else {
    recorder_.record_event("{} is paused for {:.3f} s", server.get_name(),
                           to_seconds(2 * duration));
    server.process.pause_for(2 * duration);
  }
}

// The member's processes are dead or merely paused, and some try to come back meanwhile.
void FaultInjector::drop_member() {
  Server* client = draw_server();
  const std::string& name = draw_element(random_, cluster_.get_scenario().members).name;
  if (client == nullptr || client->scenario.name == name) return;
  const Duration lease_ttl = cluster_.get_scenario().lease_ttl;
  for (Server* server : cluster_.list_running_servers(name)) {
    recorder_.record_event("{} is paused for its drop", server->get_name());
    server->process.pause_for(draw_duration(random_, lease_ttl, 2 * lease_ttl));
    schedule_action(draw_duration(random_, lease_ttl, 3 * lease_ttl), [this, server] {
      if (!server->is_running()) return;
      cluster_.kill_server(*server);
      restart_later(*server);
    });
  }
  cluster_.get_runtime().spawn([=, this, end_time = end_time_]() -> Task<> {
    co_await cluster_.get_runtime().sleep_for(lease_ttl);
    if (!client->is_running() || cluster_.get_time() >= end_time) co_return;
    ++pending_drop_count_;
    std::ignore = co_await drop_member_on(cluster_, *client, name, draw_boolean(random_, 0.7));
    --pending_drop_count_;
  });
}

void FaultInjector::interrupt_process(std::function<void(Server&)> fault) {
  if (Server* server = draw_server()) {
    server->process.set_interrupt(draw_integer(random_, 1, 200),
                                  [server, fault = std::move(fault)] { fault(*server); });
  }
}

void FaultInjector::restart_later(Server& server) {
  const Duration delay =
      draw_boolean(random_, 0.8) ? draw_duration(random_, 1ms, 2s) : 2 * draw_fault_duration();
  schedule_action(delay, [this, &server] { restart_member(server); });
}

void FaultInjector::restart_member(Server& previous) {
  const std::vector<Server*> running = cluster_.list_running_servers(previous.scenario.name);
  if (running.size() >= kMaxProcessesPerMember) return;
  std::string disk = draw_boolean(random_, 0.7) ? previous.disk : "";
  if (const Server& other = draw_element(random_, cluster_.get_servers());
      disk.empty() && &other.scenario == &previous.scenario) {
    disk = other.disk;
  }
  if (std::ranges::contains(running, disk, &Server::disk)) disk.clear();
  if (!disk.empty() && draw_boolean(random_, 0.3)) cluster_.reboot_machine(disk);
  cluster_.start_server(previous.scenario, disk);
}

void FaultInjector::schedule_action(Duration delay, std::function<void()> action) {
  Runtime& runtime = cluster_.get_runtime();
  runtime.spawn([&runtime, time = std::min(end_time_, runtime.get_time() + delay),
                 action = std::move(action)]() -> Task<> {
    co_await runtime.sleep_until(time);
    action();
  });
}

Duration FaultInjector::draw_fault_duration() {
  const Duration lease_ttl = cluster_.get_scenario().lease_ttl;
  return draw_boolean(random_) ? draw_duration(random_, 20ms, lease_ttl)
                               : draw_duration(random_, lease_ttl / 2, lease_ttl + 12s);
}

Server* FaultInjector::draw_server() {
  const std::vector<Server*> servers = cluster_.list_running_servers();
  return servers.empty() ? nullptr : draw_element(random_, servers);
}

}  // namespace blobpool::simulation
