#pragma once

#include <cstdint>
#include <functional>

#include "base/runtime.h"
#include "store/object_store.h"

namespace blobpool {

/// The age at which an attempt is overdue: well above what a healthy store takes.
Duration get_overdue_age(std::uint64_t transfer_size);

/// Tells a lost attempt from a slow store, as TCP's RACK does: an overdue attempt is worth
/// repeating only if a later one was answered in time. While attempts are overdue and nothing is
/// answered, it sends one-byte GETs, so the end of a stall is noticed within one probe interval.
class StallDetector {
 public:
  /// `on_stall_end` is called at the first timely reply after a stall.
  StallDetector(Runtime& runtime, ObjectStore& store, std::function<void()> on_stall_end)
      : runtime_(runtime), store_(store), on_stall_end_(std::move(on_stall_end)) {}

  /// Reports that an attempt ended before it was overdue.
  void record_timely_reply(TimePoint sent_at);
  /// Call it repeatedly while an attempt is overdue.
  void probe_store();

  [[nodiscard]] std::uint64_t get_probe_count() const { return probe_count_; }
  [[nodiscard]] bool is_stalled() const;
  /// True if an attempt that was sent after `sent_at` got a timely reply.
  [[nodiscard]] bool is_overtaken(TimePoint sent_at) const { return sent_at < answered_sent_at_; }
  /// True if a stall has ended since `sent_at`.
  [[nodiscard]] bool is_lost(TimePoint sent_at) const { return sent_at < stall_ended_at_; }

 private:
  Task<> send_probe();

  Runtime& runtime_;
  ObjectStore& store_;
  std::function<void()> on_stall_end_;
  /// The latest send time among the attempts with a timely reply.
  TimePoint answered_sent_at_;
  TimePoint stall_ended_at_;
  TimePoint next_probe_at_;
  std::uint64_t probe_count_ = 0;
  /// The probes since the last timely reply.
  int unanswered_probe_count_ = 0;
};

}  // namespace blobpool
