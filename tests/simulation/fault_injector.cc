#include "simulation/fault_injector.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "simulation/random_choice.h"

namespace blobpool::simulation {
namespace {

using emulator::FaultKind;
using emulator::FaultOperation;
using emulator::FaultRule;

constexpr std::size_t kMaxProcessesPerMember = 2;
constexpr Duration kMaxStallAfterFaults = 5s;

}  // namespace

const std::vector<FaultInjector::WeightedFault> FaultInjector::kFaults = {
    {&FaultInjector::add_error_rule, 6},      {&FaultInjector::add_delay_rule, 5},
    {&FaultInjector::add_late_write_rule, 4}, {&FaultInjector::block_uploads, 3},
    {&FaultInjector::add_listing_rule, 2},    {&FaultInjector::add_body_rule, 2},
    {&FaultInjector::refuse_connections, 2},  {&FaultInjector::add_network_fault, 4},
    {&FaultInjector::pause_process, 4},       {&FaultInjector::pause_collector, 2},
    {&FaultInjector::crash_process, 4},       {&FaultInjector::crash_all_processes, 1},
    {&FaultInjector::shut_down_process, 2},   {&FaultInjector::start_duplicate, 2},
    {&FaultInjector::shift_clock, 2},         {&FaultInjector::drop_member, 1},
    {&FaultInjector::damage_manifest, 1},     {&FaultInjector::damage_metadata, 1},
};

FaultInjector::FaultInjector(SimulatedCluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_random()),
      recorder_(cluster.get_recorder()),
      fault_mix_(draw_action_mix(random_, kFaults, draw_value(random_, {0.2, 0.5, 0.8}))) {}

Task<> FaultInjector::run() {
  Runtime& runtime = cluster_.get_runtime();
  end_time_ = runtime.get_time() + cluster_.get_scenario().fault_duration;
  const double mean_interval = draw_magnitude(random_, 0.7, 7);
  while (true) {
    const Duration interval =
        from_seconds(-mean_interval * std::log1p(-random_.generate_fraction()));
    co_await runtime.sleep_until(std::min(end_time_, runtime.get_time() + interval));
    if (runtime.get_time() >= end_time_) break;
    (this->*kFaults[draw_element(random_, fault_mix_)].inject)();
  }
  co_await runtime.sleep_for(1ms);  // Lets the scheduled actions run.
  end_faults();
}

Task<> FaultInjector::wait_for_faulted_requests() {
  while (cluster_.get_bucket().get_faulted_request_count() > 0) {
    co_await cluster_.get_runtime().sleep_for(100ms);
  }
}

void FaultInjector::end_faults() {
  recorder_.record_event("faults end");
  cluster_.get_bucket().remove_all_faults();
  cluster_.get_network().remove_all_faults();
  for (Server* server : cluster_.list_running_servers()) {
    server->process.resume();
    server->store.set_connection_refused(false);
  }
  for (MemberScenario& member : cluster_.get_scenario().members) {
    if (cluster_.list_running_servers(member.name).empty()) cluster_.start_server(member);
  }
}

void FaultInjector::add_error_rule() {
  FaultRule rule = draw_store_rule(
      draw_value(random_, {FaultKind::throttle, FaultKind::error, FaultKind::lost_reply}));
  if (rule.kind == FaultKind::throttle && draw_boolean(random_)) {
    rule.max_requests_per_second = draw_magnitude(random_, 2, 100);
  }
  rule.status = draw_value(random_, {500, 409, 503});
  rule.applied_probability = draw_value(random_, {0.0, 0.5, 1.0});
  add_store_rule(rule);
}

void FaultInjector::add_delay_rule() {
  FaultRule rule = draw_store_rule(
      draw_value(random_, {FaultKind::stall, FaultKind::stall_reply, FaultKind::bandwidth}));
  rule.delay = draw_fault_duration();
  rule.bytes_per_second = draw_magnitude(random_, 2e3, 1e6);
  add_store_rule(rule);
}

// Head writes land around the end of their lease. Other writes land up to many generations late.
void FaultInjector::add_late_write_rule() {
  const Duration lease_ttl = cluster_.get_scenario().lease_ttl;
  FaultRule rule = draw_store_rule(FaultKind::stall);
  rule.key_prefix = draw_value(random_, {"heads/", "heads/", "blobs/", "pool/", "logs/", ""});
  rule.operations = {rule.key_prefix.empty() ? FaultOperation::remove : FaultOperation::put};
  rule.delay = draw_duration(random_, 3s, 40s);
  if (rule.key_prefix == "heads/") {
    rule.delay = draw_duration(random_, lease_ttl / 2, lease_ttl * 3 / 2);
    rule.duration = rule.delay;
    rule.probability = 1;
    rule.max_count.reset();
  }
  add_store_rule(rule);
}

// Heads stay writable, so blobs stay carried and relinks pending while generations pass. Then one
// process may die for longer than its lease, with the only other copy of a blob.
void FaultInjector::block_uploads() {
  const Duration lease_ttl = cluster_.get_scenario().lease_ttl;
  FaultRule rule{
      .kind = draw_value(random_, {FaultKind::error, FaultKind::throttle, FaultKind::stall_reply}),
      .duration = draw_duration(random_, 1s, 15s),
      .key_prefix = draw_value(random_, {"blobs/", "blobs/", "blobs/", "logs/"}),
      .delay = draw_duration(random_, 3s, 9s)};
  Server* blocked_server = nullptr;
  for (Server* server : cluster_.list_running_servers()) {
    if (draw_boolean(random_, 0.35)) continue;
    rule.access_key = server->get_name();
    add_store_rule(rule);
    if (blocked_server == nullptr || draw_boolean(random_)) blocked_server = server;
  }
  if (blocked_server == nullptr || draw_boolean(random_)) return;
  schedule_action(*rule.duration / 2, [=, this] {
    if (draw_boolean(random_)) return blocked_server->process.pause_for(2 * lease_ttl);
    if (!blocked_server->is_running()) return;
    cluster_.kill_server(*blocked_server);
    schedule_action(2 * lease_ttl, [=, this] { restart_member(*blocked_server); });
  });
}

void FaultInjector::add_listing_rule() {
  FaultRule rule = draw_store_rule(draw_value(
      random_, {FaultKind::short_list, FaultKind::omit_list_keys, FaultKind::partial_delete}));
  rule.operations.clear();
  add_store_rule(rule);
}

void FaultInjector::add_body_rule() {
  FaultRule rule =
      draw_store_rule(draw_value(random_, {FaultKind::truncate_body, FaultKind::corrupt_body}));
  rule.operations.clear();
  add_store_rule(rule);
}

void FaultInjector::refuse_connections() {
  const Server* only_server = draw_boolean(random_) ? draw_server() : nullptr;
  const Duration duration = draw_fault_duration();
  for (Server* server : cluster_.list_running_servers()) {
    if (only_server != nullptr && server != only_server) continue;
    recorder_.record_event("{} cannot connect for {:.3f} s", server->get_name(),
                           to_seconds(duration));
    server->store.set_connection_refused(true);
    schedule_action(duration, [server] { server->store.set_connection_refused(false); });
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

// The collector's requests are the only ones to these prefixes. While one process is stuck in a
// round, its member stays live, so others take the collector's lease and advance the generation.
void FaultInjector::pause_collector() {
  const Server* server = draw_server();
  if (server == nullptr) return;
  FaultRule rule = draw_store_rule(draw_value(random_, {FaultKind::stall, FaultKind::stall_reply}));
  rule.access_key = server->get_name();
  rule.key_prefix = draw_value(random_, {"index/", "pool/", ""});
  rule.operations.clear();
  if (rule.key_prefix.empty()) rule.operations = {FaultOperation::list};
  rule.delay = draw_duration(random_, 1s, 20s);
  add_store_rule(rule);
}

void FaultInjector::crash_process() {
  interrupt_process([this](Server& server) {
    cluster_.kill_server(server);
    restart_later(server);
  });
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
    Duration offset = std::min(draw_fault_duration(), end_time_ - cluster_.get_time());
    if (draw_boolean(random_)) {  // As in a virtual machine that is suspended.
      process.pause_for(offset);
      offset = -offset;
    }
    recorder_.record_event("{} has its clock shifted by {:.3f} s", server.get_name(),
                           to_seconds(offset));
    process.shift_monotonic_clock(offset);
  });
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
  cluster_.get_runtime().spawn([=, this]() -> Task<> {
    co_await cluster_.get_runtime().sleep_for(lease_ttl);
    const Result<Maintenance*> maintenance = co_await client->member->get_maintenance();
    if (!maintenance || cluster_.get_time() >= end_time_) co_return;
    const auto result = co_await (*maintenance)->drop_member(name, /*is_dry_run=*/false);
    recorder_.record_event("{} drops member={}: {}", client->get_name(), name,
                           result ? "ok" : format_as(result.error()));
    if (result) recorder_.record_probe(client->get_name(), "member_dropped");
  });
}

void FaultInjector::damage_manifest() {
  const Server* server = draw_server();
  if (server == nullptr || server->history.mounted_namespace == nullptr) return;
  const std::vector<RefId>& ids = server->history.mounted_namespace->states.back().order;
  if (ids.empty()) return;
  const ManifestId& manifest = server->history.mounted_namespace->manifests.at(ids.back());
  damage_object(make_blob_key(manifest.blob), ByteRange{manifest.offset, manifest.length});
}

void FaultInjector::damage_metadata() {
  const std::vector<std::string> keys =
      cluster_.get_bucket().list_keys(draw_value(random_, {"index/", "logs/"}));
  if (!keys.empty()) damage_object(draw_element(random_, keys), std::nullopt);
}

void FaultInjector::damage_object(const std::string& key, std::optional<ByteRange> range) {
  PoolHistory& history = cluster_.get_history();
  emulator::SimulatedBucket& bucket = cluster_.get_bucket();
  const std::optional<Bytes> body = bucket.find_body(key);
  if (!body || cluster_.get_runtime().get_wall_time() <= history.damage_end) return;

  std::string damaged(body->get_view());
  const auto [offset, length] = range.value_or(ByteRange{0, damaged.size()});
  damaged.at(offset + random_.generate_below(length)) ^= 1;
  bucket.put_body(key, Bytes(std::move(damaged)));
  recorder_.record_event("key={} is damaged", key);
  history.damage_end = WallTime::max();
  schedule_action(draw_duration(random_, 2s, 20s), [=, this, &bucket, &history] {
    recorder_.record_event("key={} is repaired", key);
    if (bucket.find_body(key)) bucket.put_body(key, *body);
    history.damage_end = cluster_.get_runtime().get_wall_time();
  });
}

void FaultInjector::add_store_rule(FaultRule rule) {
  rule.duration = std::min(rule.duration.value(), end_time_ - cluster_.get_time());
  const TimePoint rule_end_time = cluster_.get_time() + *rule.duration;
  rule.delay = std::min(rule.delay, end_time_ + kMaxStallAfterFaults - rule_end_time);
  recorder_.record_event(
      "store fault: kind={} duration={:.3f} probability={} max_count={} access_key={} "
      "key_prefix={} operations={} delay={:.3f}",
      std::to_underlying(rule.kind), to_seconds(*rule.duration), rule.probability,
      rule.max_count.value_or(0), rule.access_key, rule.key_prefix,
      rule.operations | std::views::transform(&std::to_underlying<FaultOperation>),
      to_seconds(rule.delay));
  cluster_.get_bucket().add_fault(std::move(rule));
}

FaultRule FaultInjector::draw_store_rule(FaultKind kind) {
  FaultRule rule{.kind = kind,
                 .duration = draw_fault_duration(),
                 .probability = draw_value(random_, {0.1, 0.5, 0.8, 1.0, 1.0})};
  if (draw_boolean(random_, 0.2)) rule.max_count = draw_integer(random_, 1, 3);
  if (const Server* server = draw_server(); server != nullptr && draw_boolean(random_)) {
    rule.access_key = server->get_name();
  }
  rule.key_prefix =
      draw_value(random_, {"", "", "", "heads/", "blobs/", "logs/", "pool/", "index/"});
  using enum FaultOperation;
  if (draw_boolean(random_)) {
    rule.operations = {draw_value(random_, {put, put, conditional_put, get, list, remove})};
  }
  return rule;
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
