#pragma once

#include <cstdint>
#include <list>

#include "base/runtime.h"
#include "store/scheduler/byte_limiter.h"

namespace blobpool {

/// The rate limit, concurrency limit and retry budget of one kind of request.
///
/// An attempt takes a credit. A success returns it with a gain; a failure keeps it and halves the
/// unused credits. So the failure rate never exceeds refill_rate + success_gain * success rate,
/// and the limit grows exponentially, clocked by replies, as soon as the store recovers. Large
/// transfers also take byte credits, which fall when transfers are overdue.
///
/// The queue is FIFO, but LIFO while its oldest call has waited for half of its timeout: credits
/// then go to calls that have time to complete, and after an outage a new call does not wait for
/// the backlog.
class RequestLimiter {
 public:
  /// What an attempt has taken.
  struct Permit {
    double credit_count = 1;
    std::uint64_t reset_count = 0;
    TimePoint acquired_at;
    /// No other attempt was in flight.
    bool is_alone = false;
    std::optional<ByteLimiter::Transfer> large_transfer;
    /// A large transfer joined others on the assumption that the bandwidth is ample.
    bool is_bandwidth_assumed = false;
  };

  /// A position in the queue, held until destruction.
  class Waiter {
   public:
    /// `condition` is notified when this waiter may be the next.
    Waiter(RequestLimiter& limiter, Condition& condition, TimePoint deadline);
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter();

    /// When acquire() may be called, unless a notification comes first.
    [[nodiscard]] TimePoint get_admission_time() const;

   private:
    friend class RequestLimiter;
    RequestLimiter& limiter_;
    Condition& condition_;
    TimePoint stale_at_;
    std::list<Waiter*>::iterator position_;
  };

  /// `tuning` must outlive the limiter.
  RequestLimiter(Runtime& runtime, const SchedulerTuning& tuning, RequestLimits limits);

  /// True if nothing is queued and credits are plentiful.
  [[nodiscard]] bool has_spare_capacity() const;
  [[nodiscard]] double get_credit_count() const;
  [[nodiscard]] std::size_t get_waiter_count() const { return queue_.size(); }
  /// True if the last large transfer that ended was overdue.
  [[nodiscard]] bool is_bandwidth_limited() const { return bytes_.is_bandwidth_limited(); }

  Permit acquire(double credit_count, std::uint64_t transfer_size);
  void release(const Permit& permit, AttemptOutcome outcome);

  /// Halves the unused credits; the byte credits too if `is_overdue`.
  void reduce_limits(bool is_overdue);
  /// Successes earn no credits until `time`.
  void suspend_growth(TimePoint time) { growth_resumes_at_ = time; }
  /// Grants enough credits for a remount and the first operations after an outage, unless the
  /// last transfer found the link congested.
  void restore_credits();
  /// Stops counting the attempts in flight, which a stall has lost, and calls restore_credits().
  void reset_after_stall();

 private:
  [[nodiscard]] double get_refill_rate() const;
  void refill_credits();
  void release_credits(const Permit& permit, AttemptOutcome outcome);
  bool detect_congestion(const Permit& permit);
  [[nodiscard]] Waiter* find_next_waiter() const;
  void notify_next_waiter();

  Runtime& runtime_;
  const SchedulerTuning& tuning_;
  RequestLimits limits_;
  ByteLimiter bytes_{tuning_};
  double credit_count_;
  double in_flight_credit_count_ = 0;
  TimePoint refilled_at_;
  TimePoint growth_resumes_at_;
  std::uint64_t consecutive_success_count_ = 0;
  std::uint64_t reset_count_ = 0;
  bool is_congested_ = false;
  /// Of the last overtaken attempt that began alone.
  Duration baseline_latency_{};
  TimePoint baseline_expires_at_;
  /// Updated only with a notification, so that the next waiter never changes unnoticed.
  bool is_lifo_ = false;
  std::list<Waiter*> queue_;
};

}  // namespace blobpool
