#pragma once

#include "store/scheduler/attempt_outcome.h"
#include "store/scheduler/scheduler_tuning.h"

namespace blobpool {

/// Limits the bytes of the large transfers in flight. A transfer takes one credit per byte, and
/// returns more if it was timely, and fewer if parallel transfers slowed it. One transfer is always
/// admitted.
class ByteLimiter {
 public:
  struct Transfer {
    double byte_count = 0;
    TimePoint started_at;
    /// No other transfer was in flight at its start.
    bool is_alone = false;
    /// At its start, including its own.
    double in_flight_count = 0;
  };

  /// `tuning` must outlive the limiter.
  explicit ByteLimiter(const SchedulerTuning& tuning)
      : tuning_(tuning), credit_count_(tuning.byte_credits.max_count) {}

  [[nodiscard]] bool has_credits() const { return in_flight_count_ == 0 || credit_count_ > 0; }
  /// True if the last transfer that ended was overdue.
  [[nodiscard]] bool is_bandwidth_limited() const { return is_bandwidth_limited_; }

  Transfer start_transfer(std::uint64_t byte_count, TimePoint now);
  void finish_transfer(const Transfer& transfer, AttemptOutcome outcome, bool can_grow,
                       TimePoint now);
  void halve_credits(TimePoint now);
  /// Stops counting the transfers in flight, which must not be finished afterwards.
  void reset_after_stall(TimePoint now);

 private:
  void refill_credits(TimePoint now);

  const SchedulerTuning& tuning_;
  double credit_count_;
  double in_flight_count_ = 0;
  /// The bytes in flight with which a transfer has recently been timely. A burst may reach that
  /// level at once, even above ByteCredits::max_count.
  double proven_count_ = 0;
  TimePoint refilled_at_;
  bool is_bandwidth_limited_ = false;
  /// Of the last transfer that began alone.
  double baseline_seconds_per_byte_ = 0;
};

}  // namespace blobpool
