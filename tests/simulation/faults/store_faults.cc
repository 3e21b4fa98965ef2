// The faults of requests to the store.

#include <fmt/ranges.h>

#include <ranges>

#include "simulation/faults/fault_injector.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {
namespace {

using emulator::FaultKind;
using emulator::FaultOperation;
using emulator::FaultRule;

constexpr Duration kMaxStallAfterFaults = 5s;

}  // namespace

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
  has_omitted_keys_ |= rule.kind == FaultKind::omit_list_keys;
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

void FaultInjector::add_store_rule(FaultRule rule) {
  rule.duration = std::min(rule.duration.value(), end_time_ - cluster_.get_time());
  const TimePoint rule_end_time = cluster_.get_time() + *rule.duration;
  rule.delay = std::min(rule.delay, end_time_ + kMaxStallAfterFaults - rule_end_time);
  rule_delays_.erase(rule_delays_.begin(), rule_delays_.lower_bound(cluster_.get_time()));
  rule_delays_.emplace(rule_end_time, rule.delay);
  stall_end_time_ = std::max(
      stall_end_time_,
      std::ranges::fold_left(rule_delays_ | std::views::values, rule_end_time, std::plus()));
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

}  // namespace blobpool::simulation
