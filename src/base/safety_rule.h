#pragma once

#include <cstdint>

namespace blobpool {

/// The protocol rules that the simulator switches off, one at a time, to show that its checks
/// detect the consequence. No configuration of the product can disable a rule.
enum class SafetyRule : std::uint8_t {
  none,
  // Leases.
  conditional_head_write,
  void_late_write,
  holder_stops_first,
  takeover_needs_expiry,
  reconcile_on_mount,
  // Generations.
  commit_needs_evidence,
  touch_pinned_blobs,
  retain_recent_log,
  round_barrier,
  mark_dropped_refs,
  publish_before_delete,
  damage_forbids_deletes,
  // Blobs.
  carry_unconfirmed_blobs,
  verify_reads,
  // Replication.
  skip_seen_versions,
  catch_up_before_live,
  relink_needs_uploaded_blobs,
};

}  // namespace blobpool
