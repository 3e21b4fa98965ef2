#include "store/scheduler/request_limiter.h"

#include <algorithm>

namespace blobpool {

RequestLimiter::Waiter::Waiter(RequestLimiter& limiter, Condition& condition, TimePoint deadline)
    : limiter_(limiter),
      condition_(condition),
      stale_at_(deadline - (deadline - limiter.runtime_.get_time()) / 2),
      position_(limiter.queue_.insert(limiter.queue_.end(), this)) {}

RequestLimiter::Waiter::~Waiter() {
  limiter_.queue_.erase(position_);
  limiter_.notify_next_waiter();
}

TimePoint RequestLimiter::Waiter::get_admission_time() const {
  if (limiter_.find_next_waiter() != this ||
      limiter_.in_flight_credit_count_ + 1 > limiter_.limits_.max_concurrency) {
    return kNoDeadline;
  }
  const double missing_credit_count = std::max(0.0, 1 - limiter_.credit_count_);
  return limiter_.refilled_at_ + from_seconds(missing_credit_count / limiter_.get_refill_rate());
}

RequestLimiter::RequestLimiter(Runtime& runtime, const SchedulerTuning& tuning,
                               RequestLimits limits)
    : runtime_(runtime),
      tuning_(tuning),
      limits_(limits),
      credit_count_(limits.max_concurrency),
      refilled_at_(runtime.get_time()) {}

bool RequestLimiter::has_spare_capacity() const {
  return get_waiter_count() == 0 && get_credit_count() >= tuning_.credits.spare_count &&
         bytes_.has_credits() && !is_bandwidth_limited();
}

double RequestLimiter::get_credit_count() const {
  const double refill = get_refill_rate() * to_seconds(runtime_.get_time() - refilled_at_);
  return std::min(credit_count_ + refill, limits_.max_concurrency - in_flight_credit_count_);
}

RequestLimiter::Permit RequestLimiter::acquire(double credit_count, std::uint64_t transfer_size) {
  refill_credits();
  Permit permit{credit_count, reset_count_, runtime_.get_time(), in_flight_credit_count_ == 0};
  credit_count_ -= credit_count;
  in_flight_credit_count_ += credit_count;
  if (transfer_size > tuning_.max_small_transfer_size) {
    permit.large_transfer = bytes_.start_transfer(transfer_size, permit.acquired_at);
    permit.is_bandwidth_assumed = !permit.is_alone && !is_bandwidth_limited();
  }
  return permit;
}

void RequestLimiter::release(const Permit& permit, AttemptOutcome outcome) {
  if (permit.reset_count != reset_count_) return;
  refill_credits();
  release_credits(permit, outcome);
  if (const TimePoint now = runtime_.get_time(); permit.large_transfer) {
    bytes_.finish_transfer(*permit.large_transfer, outcome, now >= growth_resumes_at_, now);
  }
  notify_next_waiter();
}

void RequestLimiter::release_credits(const Permit& permit, AttemptOutcome outcome) {
  const double credit_count = permit.credit_count;
  in_flight_credit_count_ -= credit_count;
  if (outcome == AttemptOutcome::failed || outcome == AttemptOutcome::timed_out) {
    reduce_limits(/*is_overdue=*/false);
    return;
  }
  is_congested_ = outcome == AttemptOutcome::overtaken && detect_congestion(permit);
  if (is_congested_) {
    credit_count_ += credit_count * tuning_.congested_credit_factor;
    return;
  }
  credit_count_ += credit_count;
  if (outcome == AttemptOutcome::inconclusive || runtime_.get_time() < growth_resumes_at_) return;
  const bool has_recovered =
      ++consecutive_success_count_ >= tuning_.credits.fast_growth_success_count;
  credit_count_ +=
      credit_count * (has_recovered ? tuning_.credits.fast_growth_gain : limits_.success_gain);
}

// A lower limit does not speed up a kind of request that is as slow when it runs alone.
bool RequestLimiter::detect_congestion(const Permit& permit) {
  const TimePoint now = runtime_.get_time();
  const Duration latency = now - permit.acquired_at;
  if (permit.is_alone) {
    baseline_latency_ = latency;
  } else if (now >= baseline_expires_at_ ||
             latency >= tuning_.max_uncongested_slowdown * baseline_latency_) {
    return true;
  }
  baseline_expires_at_ = now + tuning_.credits.baseline_retention;
  return now < growth_resumes_at_;
}

void RequestLimiter::reduce_limits(bool is_overdue) {
  refill_credits();
  consecutive_success_count_ = 0;
  // The last credit is kept, so that no other class can starve this one.
  if (credit_count_ > 1) credit_count_ = std::max(1.0, credit_count_ / 2);
  if (is_overdue) bytes_.halve_credits(runtime_.get_time());
}

void RequestLimiter::restore_credits() {
  if (is_congested_) return;
  refill_credits();
  credit_count_ = std::max(credit_count_, tuning_.credits.count_after_recovery);
  consecutive_success_count_ = tuning_.credits.fast_growth_success_count;
  notify_next_waiter();
}

void RequestLimiter::reset_after_stall() {
  refill_credits();
  ++reset_count_;
  in_flight_credit_count_ = 0;
  bytes_.reset_after_stall(runtime_.get_time());
  is_congested_ = false;
  restore_credits();
}

double RequestLimiter::get_refill_rate() const {
  const bool is_reduced = is_congested_ && in_flight_credit_count_ >= 1;
  return limits_.refill_rate * (is_reduced ? tuning_.credits.congested_refill_factor : 1);
}

void RequestLimiter::refill_credits() {
  const TimePoint now = runtime_.get_time();
  credit_count_ = get_credit_count();
  refilled_at_ = now;
}

RequestLimiter::Waiter* RequestLimiter::find_next_waiter() const {
  if (queue_.empty() || !bytes_.has_credits()) return nullptr;
  return is_lifo_ ? queue_.back() : queue_.front();
}

void RequestLimiter::notify_next_waiter() {
  is_lifo_ = !queue_.empty() && runtime_.get_time() >= queue_.front()->stale_at_;
  if (Waiter* waiter = find_next_waiter()) waiter->condition_.notify_all();
}

}  // namespace blobpool
