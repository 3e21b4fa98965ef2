#include "simulation/safety_rules.h"

#include <string_view>

namespace blobpool::simulation {
namespace {

/// Empty for a value that is no rule. The compiler reports a rule that the switch lacks.
std::string_view get_rule_name(SafetyRule rule) {
  using enum SafetyRule;
  switch (rule) {
    case conditional_head_write:
      return "conditional_head_write";
    case void_late_write:
      return "void_late_write";
    case holder_stops_first:
      return "holder_stops_first";
    case takeover_needs_expiry:
      return "takeover_needs_expiry";
    case reconcile_on_mount:
      return "reconcile_on_mount";
    case commit_needs_evidence:
      return "commit_needs_evidence";
    case touch_pinned_blobs:
      return "touch_pinned_blobs";
    case retain_recent_log:
      return "retain_recent_log";
    case round_barrier:
      return "round_barrier";
    case mark_dropped_refs:
      return "mark_dropped_refs";
    case publish_before_delete:
      return "publish_before_delete";
    case damage_forbids_deletes:
      return "damage_forbids_deletes";
    case carry_unconfirmed_blobs:
      return "carry_unconfirmed_blobs";
    case verify_reads:
      return "verify_reads";
    case skip_seen_versions:
      return "skip_seen_versions";
    case catch_up_before_live:
      return "catch_up_before_live";
    case relink_needs_uploaded_blobs:
      return "relink_needs_uploaded_blobs";
    case none:
      break;
  }
  return {};
}

}  // namespace

std::map<std::string, SafetyRule> get_safety_rules() {
  std::map<std::string, SafetyRule> rules;
  for (std::uint8_t value = 1; !get_rule_name(SafetyRule{value}).empty(); ++value) {
    rules.emplace(get_rule_name(SafetyRule{value}), SafetyRule{value});
  }
  return rules;
}

}  // namespace blobpool::simulation
