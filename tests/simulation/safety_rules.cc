#include "simulation/safety_rules.h"

namespace blobpool::simulation {

const std::map<std::string, SafetyRule>& get_safety_rules() {
  using enum SafetyRule;
  static const std::map<std::string, SafetyRule> rules = {
      {"conditional_head_write", conditional_head_write},
      {"void_late_write", void_late_write},
      {"holder_stops_first", holder_stops_first},
      {"takeover_needs_expiry", takeover_needs_expiry},
      {"reconcile_on_mount", reconcile_on_mount},
      {"commit_needs_evidence", commit_needs_evidence},
      {"touch_pinned_blobs", touch_pinned_blobs},
      {"retain_recent_log", retain_recent_log},
      {"round_barrier", round_barrier},
      {"mark_dropped_refs", mark_dropped_refs},
      {"publish_before_delete", publish_before_delete},
      {"generation_in_blob_key", generation_in_blob_key},
      {"damage_forbids_deletes", damage_forbids_deletes},
      {"carry_unconfirmed_blobs", carry_unconfirmed_blobs},
      {"verify_reads", verify_reads},
      {"skip_seen_versions", skip_seen_versions},
      {"catch_up_before_live", catch_up_before_live},
      {"relink_needs_uploaded_blobs", relink_needs_uploaded_blobs},
  };
  return rules;
}

}  // namespace blobpool::simulation
