#pragma once

#include <boost/describe/enum.hpp>
#include <cstdint>

namespace blobpool {

/// The protocol rules that the simulator switches off, one at a time, to show that its checks
/// detect the consequence.
// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(SafetyRule, std::uint8_t,
  none,
  // Leases.
  conditional_head_write,
  void_late_write,
  holder_stops_first,
  takeover_needs_expiry,
  takeover_waits_out_skew,
  hide_unconfirmed_batch,
  verdict_asks_holder,
  prepare_before_commit,
  reconcile_on_mount,
  mount_skips_sequences,
  holder_needs_promise,
  // Witnesses.
  record_after_store_reply,
  confirm_needs_every_register,
  sealed_register_refuses,
  verdict_asks_registers,
  void_needs_sealed_register,
  save_unrecorded_batch,
  // Generations.
  commit_needs_evidence,
  touch_pinned_blobs,
  retain_recent_log,
  round_barrier,
  mark_dropped_refs,
  publish_before_delete,
  damage_forbids_deletes,
  collector_compares_histories,
  quarantine_lost_evidence,
  retain_named_packs,
  // Blobs.
  carry_unconfirmed_blobs,
  verify_reads,
  probe_reused_blobs,
  relocation_needs_stored_blob,
  // Replication.
  skip_seen_versions,
  catch_up_before_live,
  relink_needs_uploaded_blobs,
  verify_peers,
  refuse_diverged_source,
  catch_up_before_rule_change,
  check_member_drop,
  // Commits and handovers.
  commit_rechecks_base,
  old_writer_refuses_writes,
  acceptance_needs_old_state,
  only_writer_drops_refs,
  failover_needs_silence,
  failover_needs_stopped_holder,
)
// clang-format on

}  // namespace blobpool
