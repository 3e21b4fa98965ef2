#pragma once

#include <cstdint>
#include <functional>

#include "base/runtime.h"
#include "blobpool/statistics.h"
#include "store/scheduler/attempt_outcome.h"
#include "store/scheduler/scheduler_tuning.h"

namespace blobpool {

/// The state of the store, from the attempts of all classes. SchedulerTuning::Health has the
/// counts.
///
///     healthy               -> throttled     a few failures
///     recovering            -> throttled     a failure
///     any                   -> unavailable   a run of failures
///     any                   -> stalled       a run of unanswered probes
///     stalled               -> unavailable   a timely failure
///     stalled, unavailable  -> recovering    a timely success
///     throttled, recovering -> healthy       a run of successes
///
/// It also tells a lost attempt from a slow store, as TCP's RACK does: an overdue attempt is worth
/// repeating only if a later one was answered in time. While attempts are overdue and nothing is
/// answered, it sends one-byte GETs, so the end of a stall is noticed within one probe interval.
class StoreHealth {
 public:
  struct Observer {
    /// The attempts in flight are lost.
    std::function<void()> on_stall_end;
    /// The store probably has capacity again.
    std::function<void()> on_recovery;
  };

  /// `tuning` must outlive the object.
  StoreHealth(Runtime& runtime, ObjectStore& store, const SchedulerTuning& tuning,
              Observer observer)
      : runtime_(runtime), store_(store), tuning_(tuning), observer_(std::move(observer)) {}

  void record_attempt(const Status& status, AttemptOutcome outcome, TimePoint sent_at,
                      TimePoint deadline);
  /// Call it repeatedly while an attempt is overdue.
  void probe_store();

  [[nodiscard]] StoreHealthStatus get_status() const;
  [[nodiscard]] TimePoint get_last_unhealthy_time() const {
    return state_ == StoreState::healthy ? unhealthy_until_ : runtime_.get_time();
  }
  [[nodiscard]] std::uint64_t get_probe_count() const { return probe_count_; }
  [[nodiscard]] bool is_stalled() const { return state_ == StoreState::stalled; }
  /// True if an attempt that was sent after `sent_at` got a timely reply.
  [[nodiscard]] bool is_overtaken(TimePoint sent_at) const { return sent_at < answered_sent_at_; }
  /// True if a stall has ended since `sent_at`.
  [[nodiscard]] bool is_lost(TimePoint sent_at) const { return sent_at < stall_ended_at_; }

 private:
  /// Consecutive equal outcomes.
  struct Run {
    std::uint64_t count = 0;
    TimePoint started_at;
  };

  /// Returns true if the run has lasted for max_run_duration.
  bool extend_run(Run& run) const;
  void record_success();
  void record_failure();
  void set_state(StoreState state);
  Task<> send_probe();

  Runtime& runtime_;
  ObjectStore& store_;
  const SchedulerTuning& tuning_;
  Observer observer_;
  StoreState state_ = StoreState::healthy;
  TimePoint state_entered_at_ = runtime_.get_time();
  TimePoint unhealthy_until_ = TimePoint::min();
  std::string last_error_;
  Run successes_;
  Run failures_;
  /// Since the last run of successes.
  std::uint64_t recent_failure_count_ = 0;
  TimePoint recovered_at_ = TimePoint::min();
  /// The latest send time among the attempts with a timely reply.
  TimePoint answered_sent_at_;
  TimePoint stall_ended_at_;
  TimePoint next_probe_at_;
  std::uint64_t probe_count_ = 0;
  /// The probes since the last timely reply.
  int unanswered_probe_count_ = 0;
};

}  // namespace blobpool
