#include "emulator/fault_engine.h"

#include <algorithm>
#include <ranges>

namespace blobpool::emulator {
namespace {

bool is_kind_applicable(FaultKind fault, RequestKind request) {
  switch (fault) {
    case FaultKind::truncate_body:
    case FaultKind::corrupt_body:
      return request == RequestKind::get;
    case FaultKind::short_list:
    case FaultKind::omit_list_keys:
      return request == RequestKind::list;
    case FaultKind::partial_delete:
      return request == RequestKind::remove;
    default:
      return true;
  }
}

bool matches_request(const FaultRule& rule, const RequestInfo& request) {
  const auto matches_operation = [&](FaultOperation operation) {
    if (operation != FaultOperation::conditional_put) {
      return std::to_underlying(operation) == std::to_underlying(request.kind);
    }
    return request.kind == RequestKind::put && request.is_conditional;
  };
  const auto matches_key = [&](const std::string& key) { return key.starts_with(rule.key_prefix); };
  return is_kind_applicable(rule.kind, request.kind) &&
         (rule.access_key.empty() || rule.access_key == request.access_key) &&
         (rule.key_prefix.empty() || std::ranges::any_of(request.keys, matches_key)) &&
         (rule.operations.empty() || std::ranges::any_of(rule.operations, matches_operation));
}

}  // namespace

FaultId FaultEngine::add_rule(FaultRule rule, TimePoint now) {
  ActiveRule active{.end_time = rule.duration ? now + *rule.duration : kNoDeadline,
                    .tokens = {rule.max_requests_per_second.value_or(0), now}};
  if (rule.kind == FaultKind::bandwidth) {
    active.link = std::make_shared<SharedLink>(rule.bytes_per_second, active.end_time);
  }
  active.rule = std::move(rule);
  const std::scoped_lock lock(mutex_);
  const FaultId id = affected_counts_.size() + 1;
  affected_counts_.emplace(id, 0);
  rules_.emplace(id, std::move(active));
  return id;
}

void FaultEngine::remove_rule(FaultId id) {
  const std::scoped_lock lock(mutex_);
  const auto node = rules_.extract(id);
  if (node && node.mapped().link) node.mapped().link->remove_limit();
}

void FaultEngine::remove_all_rules() {
  const std::scoped_lock lock(mutex_);
  for (const ActiveRule& active : rules_ | std::views::values) {
    if (active.link) active.link->remove_limit();
  }
  rules_.clear();
}

std::optional<std::uint64_t> FaultEngine::get_affected_count(FaultId id) const {
  const std::scoped_lock lock(mutex_);
  return affected_counts_.contains(id) ? std::optional(affected_counts_.at(id)) : std::nullopt;
}

void FaultEngine::set_latency(const LatencyProfile& latency) {
  const std::scoped_lock lock(mutex_);
  latency_ = latency;
}

RefusalCounts FaultEngine::get_refusal_counts() const {
  const std::scoped_lock lock(mutex_);
  return limits_.get_refusal_counts();
}

RequestPlan FaultEngine::plan_request(const RequestInfo& request, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  RequestPlan plan{.connection_bytes_per_second = latency_.bytes_per_second};
  const Duration latency = latency_.sample_latency(request.kind, random_);
  plan.request_delay = latency / 2;
  plan.reply_delay = latency - plan.request_delay;
  plan.seed = random_.generate_bits();

  std::erase_if(rules_, [&](const auto& entry) { return entry.second.end_time <= now; });
  for (auto& [id, active] : rules_) {
    std::uint64_t& affected_count = affected_counts_.at(id);
    if (affected_count == active.rule.max_count || !is_triggered(active, request, now)) continue;
    ++affected_count;
    add_fault(active, plan);
  }
  if (latency_.is_strict && plan.is_applied) {
    // The delay of a fault does not count, or one stalled write would block its key for as long.
    const Duration duration = plan.get_transfer_time(request.body_size) + latency;
    if (const std::optional<int> status = limits_.admit_request(request, now, duration)) {
      plan.error_status = status;
      plan.is_applied = false;
    }
  }
  return plan;
}

bool FaultEngine::is_triggered(ActiveRule& active, const RequestInfo& request, TimePoint now) {
  const FaultRule& rule = active.rule;
  if (!matches_request(rule, request) || ++active.match_count <= rule.skip_count) return false;
  if (random_.generate_fraction() >= rule.probability) return false;
  if (rule.kind != FaultKind::throttle || !rule.max_requests_per_second) return true;
  const std::size_t cost = std::max<std::size_t>(request.keys.size(), 1);
  if (!active.tokens.has_tokens(cost, now)) return true;
  active.tokens.charge_tokens(cost);
  return false;
}

void FaultEngine::add_fault(const ActiveRule& active, RequestPlan& plan) {
  const FaultRule& rule = active.rule;
  const auto draw_is_applied = [&](double default_probability) {
    const double probability = rule.applied_probability.value_or(default_probability);
    plan.is_applied = random_.generate_fraction() < probability && plan.is_applied;
  };
  plan.has_fault = true;
  switch (rule.kind) {
    case FaultKind::throttle:
      plan.error_status = kSlowDownStatus;
      plan.is_applied = false;
      break;
    case FaultKind::stall:
      plan.request_delay += rule.delay;
      break;
    case FaultKind::stall_reply:
      plan.reply_delay += rule.delay;
      break;
    case FaultKind::lost_reply:
      plan.is_reply_lost = true;
      draw_is_applied(1);
      break;
    case FaultKind::bandwidth:
      plan.links.push_back(active.link);
      break;
    case FaultKind::error:
      plan.error_status = plan.error_status.value_or(rule.status);
      draw_is_applied(0);
      break;
    case FaultKind::truncate_body:
      plan.is_body_truncated = true;
      break;
    case FaultKind::corrupt_body:
      plan.is_body_corrupted = true;
      break;
    case FaultKind::short_list:
      plan.is_list_short = true;
      break;
    case FaultKind::omit_list_keys:
      plan.are_list_keys_omitted = true;
      break;
    case FaultKind::partial_delete:
      plan.is_delete_partial = true;
      break;
  }
}

}  // namespace blobpool::emulator
