#pragma once

#include <cstdint>
#include <list>

#include "base/runtime.h"
#include "blobpool/bytes.h"

namespace blobpool {

/// Larger transfers are limited by bytes too, and by their own limiter, so they delay no smaller.
inline constexpr std::uint64_t kMaxSmallTransferSize = 512 * kKiB;

struct RequestLimits {
  double max_concurrency = 0;
  /// Credits per second that accrue without any success: the attempt rate in an outage.
  double refill_rate = 0;
  /// Credits that a success earns. The limit falls once more than gain / (1 + gain) of the attempts
  /// fail, so on a saturated store a class with a higher gain displaces one with a lower gain.
  double success_gain = 0;
};

enum class AttemptOutcome : std::uint8_t {
  succeeded,       ///< The store answered, possibly with a permanent error.
  succeeded_late,  ///< The same, after the attempt had become overdue.
  congested,       ///< A late success of a small transfer, while the store answers others in time.
  failed,          ///< A transient error, before the attempt had become overdue.
  timed_out,       ///< A transient error, after the attempt had become overdue.
  inconclusive,    ///< It says nothing about the store's capacity.
};

/// The rate limit, concurrency limit, in-flight byte limit and retry budget of the small or of the
/// large transfers of one request class.
///
/// An attempt takes a credit. A success returns it with a gain; a failure keeps it and halves the
/// unused credits. So the failure rate never exceeds refill_rate + success_gain * success rate,
/// and the limit grows exponentially, clocked by replies, as soon as the store recovers. Large
/// transfers also take byte credits, which fall when transfers are overdue.
///
/// The queue is FIFO, but LIFO while its oldest call has waited for half of its timeout: credits
/// then go to calls that have time to complete, and after a storm a new call does not wait for the
/// backlog.
class RequestLimiter {
 public:
  /// What an attempt has taken.
  struct Permit {
    double credit_count = 1;
    double byte_count = 0;
    std::uint64_t reset_count = 0;
    TimePoint acquired_at;
    /// No other large transfer was in flight.
    bool is_alone = false;
    /// A large transfer joined others on the assumption that the bandwidth is ample.
    bool is_bandwidth_assumed = false;
  };

  /// A position in the queue, held until destruction.
  class Waiter {
   public:
    /// `condition` is notified when this waiter may be the next. An urgent one skips the queue.
    Waiter(RequestLimiter& limiter, Condition& condition, bool is_urgent, TimePoint deadline);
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
    std::list<Waiter*>& queue_;
    std::list<Waiter*>::iterator position_;
  };

  RequestLimiter(Runtime& runtime, RequestLimits limits);

  /// True if nothing is queued and credits are plentiful.
  [[nodiscard]] bool has_spare_capacity() const;
  [[nodiscard]] double get_credit_count() const;
  [[nodiscard]] std::size_t get_waiter_count() const;
  /// True if the last large transfer that ended was overdue.
  [[nodiscard]] bool is_bandwidth_limited() const { return is_bandwidth_limited_; }

  Permit acquire(double credit_count, std::uint64_t transfer_size);
  void release(const Permit& permit, AttemptOutcome outcome);

  /// Halves the unused credits; the byte credits too if `is_overdue`.
  void reduce_limits(bool is_overdue);
  /// Successes earn no credits until `time`.
  void suspend_growth(TimePoint time) { growth_resumes_at_ = time; }
  /// Grants enough credits for a remount and the first operations after a storm, unless the
  /// last transfer found the link congested.
  void restore_credits();
  /// Stops counting the attempts in flight, which a stall has lost, and calls restore_credits().
  void reset_after_stall();

 private:
  [[nodiscard]] double get_refill_rate() const;
  void refill_credits();
  void release_credits(double credit_count, AttemptOutcome outcome);
  void release_bytes(const Permit& permit, AttemptOutcome outcome);
  [[nodiscard]] bool has_byte_credits() const;
  [[nodiscard]] Waiter* find_next_waiter() const;
  void notify_next_waiter();

  Runtime& runtime_;
  RequestLimits limits_;
  double credit_count_;
  double in_flight_credit_count_ = 0;
  double byte_credit_count_;
  double in_flight_byte_count_ = 0;
  TimePoint refilled_at_;
  TimePoint growth_resumes_at_;
  std::uint64_t consecutive_success_count_ = 0;
  std::uint64_t reset_count_ = 0;
  bool is_congested_ = false;
  bool is_bandwidth_limited_ = false;
  /// Of the last large transfer that began alone.
  double baseline_seconds_per_byte_ = 0;
  /// Updated only with a notification, so that the next waiter never changes unnoticed.
  bool is_lifo_ = false;
  std::list<Waiter*> urgent_queue_;
  std::list<Waiter*> queue_;
};

}  // namespace blobpool
