#include "store/scheduler/request_limiter.h"

#include <algorithm>

namespace blobpool {
namespace {

// A saturated store fails a third or more of the attempts, so it rarely yields such a run.
constexpr std::uint64_t kRecoverySuccessCount = 8;
// After such a run, the limit grows fourfold per round trip.
constexpr double kRecoveryGain = 3;
// Enough for a remount and the first operations; the successes supply the rest.
constexpr double kCreditCountAfterOutage = 16;
constexpr double kSpareCreditCount = 4;

// 4 GB/s at 250 ms per transfer.
constexpr double kMaxInFlightByteCount = kGiB;
// Bounds what is sent between a loss of bandwidth and its detection.
constexpr double kMaxByteCreditCount = 256 * kMiB;
constexpr double kByteCreditCountAfterStall = 64 * kMiB;
// Byte credits per second while no large transfer is in flight.
constexpr double kIdleByteRefillRate = 64 * kMiB;
// A late transfer that is about as fast as a lone one is limited by its connection or by latency,
// not by a shared link, so more transfers raise the throughput.
constexpr double kMaxSlowdown = 1.3;
// The multiples of its credits that a transfer returns.
constexpr double kTimelyTransferRefund = 3;
constexpr double kUncongestedCreditFactor = 1.5;
constexpr double kImpededTransferRefund = 0.5;

}  // namespace

RequestLimiter::Waiter::Waiter(RequestLimiter& limiter, Condition& condition, bool is_urgent,
                               TimePoint deadline)
    : limiter_(limiter),
      condition_(condition),
      stale_at_(deadline - (deadline - limiter.runtime_.get_time()) / 2),
      queue_(is_urgent ? limiter.urgent_queue_ : limiter.queue_),
      position_(queue_.insert(queue_.end(), this)) {}

RequestLimiter::Waiter::~Waiter() {
  queue_.erase(position_);
  limiter_.notify_next_waiter();
}

TimePoint RequestLimiter::Waiter::get_admission_time() const {
  if (limiter_.find_next_waiter() != this ||
      limiter_.in_flight_credit_count_ + 1 > limiter_.limits_.max_concurrency) {
    return kNoDeadline;
  }
  const double missing_credit_count = std::max(0.0, 1 - limiter_.credit_count_);
  if (missing_credit_count > 0 && limiter_.get_refill_rate() == 0) return kNoDeadline;
  return limiter_.refilled_at_ + from_seconds(missing_credit_count / limiter_.limits_.refill_rate);
}

RequestLimiter::RequestLimiter(Runtime& runtime, RequestLimits limits)
    : runtime_(runtime),
      limits_(limits),
      credit_count_(limits.max_concurrency),
      byte_credit_count_(kMaxByteCreditCount),
      refilled_at_(runtime.get_time()) {}

bool RequestLimiter::has_spare_capacity() const {
  return get_waiter_count() == 0 && get_credit_count() >= kSpareCreditCount && has_byte_credits() &&
         !is_bandwidth_limited_;
}

double RequestLimiter::get_credit_count() const {
  const double refill = get_refill_rate() * to_seconds(runtime_.get_time() - refilled_at_);
  return std::min(credit_count_ + refill, limits_.max_concurrency - in_flight_credit_count_);
}

std::size_t RequestLimiter::get_waiter_count() const {
  return urgent_queue_.size() + queue_.size();
}

RequestLimiter::Permit RequestLimiter::acquire(double credit_count, std::uint64_t transfer_size) {
  refill_credits();
  const double byte_count =
      transfer_size > kMaxSmallTransferSize ? static_cast<double>(transfer_size) : 0;
  const bool is_alone = in_flight_byte_count_ == 0;
  credit_count_ -= credit_count;
  in_flight_credit_count_ += credit_count;
  byte_credit_count_ -= byte_count;
  in_flight_byte_count_ += byte_count;
  return {
      credit_count, byte_count,
      reset_count_, runtime_.get_time(),
      is_alone,     /*is_bandwidth_assumed=*/byte_count > 0 && !is_alone && !is_bandwidth_limited_};
}

void RequestLimiter::release(const Permit& permit, AttemptOutcome outcome) {
  if (permit.reset_count != reset_count_) return;
  refill_credits();
  release_credits(permit.credit_count, outcome);
  if (permit.byte_count > 0) release_bytes(permit, outcome);
  notify_next_waiter();
}

void RequestLimiter::release_credits(double credit_count, AttemptOutcome outcome) {
  in_flight_credit_count_ -= credit_count;
  if (outcome == AttemptOutcome::failed || outcome == AttemptOutcome::timed_out) {
    reduce_limits(/*is_overdue=*/false);
    return;
  }
  is_congested_ = outcome == AttemptOutcome::congested;
  if (is_congested_) {
    credit_count_ += credit_count * kImpededTransferRefund;
    return;
  }
  credit_count_ += credit_count;
  if (outcome == AttemptOutcome::inconclusive || runtime_.get_time() < growth_resumes_at_) return;
  const bool has_recovered = ++consecutive_success_count_ >= kRecoverySuccessCount;
  credit_count_ += credit_count * (has_recovered ? kRecoveryGain : limits_.success_gain);
}

void RequestLimiter::release_bytes(const Permit& permit, AttemptOutcome outcome) {
  const double byte_count = permit.byte_count;
  const double seconds_per_byte = to_seconds(runtime_.get_time() - permit.acquired_at) / byte_count;
  const bool can_grow = runtime_.get_time() >= growth_resumes_at_;
  if (permit.is_alone &&
      (outcome == AttemptOutcome::succeeded || outcome == AttemptOutcome::succeeded_late)) {
    baseline_seconds_per_byte_ = seconds_per_byte;
  }
  in_flight_byte_count_ -= byte_count;
  switch (outcome) {
    case AttemptOutcome::succeeded:
      is_bandwidth_limited_ = false;
      byte_credit_count_ += byte_count * (can_grow ? kTimelyTransferRefund : 1);
      break;
    case AttemptOutcome::succeeded_late:
      is_bandwidth_limited_ = true;
      byte_credit_count_ +=
          byte_count * (can_grow && seconds_per_byte < kMaxSlowdown * baseline_seconds_per_byte_
                            ? kUncongestedCreditFactor
                            : kImpededTransferRefund);
      break;
    case AttemptOutcome::timed_out:
      is_bandwidth_limited_ = true;
      break;
    case AttemptOutcome::congested:
    case AttemptOutcome::failed:
    case AttemptOutcome::inconclusive:
      byte_credit_count_ += byte_count;
      break;
  }
  if (in_flight_byte_count_ == 0) byte_credit_count_ = std::max(byte_credit_count_, 0.0);
}

void RequestLimiter::reduce_limits(bool is_overdue) {
  refill_credits();
  consecutive_success_count_ = 0;
  // The last credit is kept, so that no other class can starve this one.
  if (credit_count_ > 1) credit_count_ = std::max(1.0, credit_count_ / 2);
  if (is_overdue && byte_credit_count_ > 0) byte_credit_count_ /= 2;
}

void RequestLimiter::restore_credits() {
  if (is_congested_) return;
  refill_credits();
  credit_count_ = std::max(credit_count_, kCreditCountAfterOutage);
  consecutive_success_count_ = kRecoverySuccessCount;
  notify_next_waiter();
}

void RequestLimiter::reset_after_stall() {
  refill_credits();
  ++reset_count_;
  in_flight_credit_count_ = 0;
  in_flight_byte_count_ = 0;
  byte_credit_count_ = std::max(byte_credit_count_, kByteCreditCountAfterStall);
  is_congested_ = false;
  is_bandwidth_limited_ = false;
  restore_credits();
}

// On a congested link, even the refill rate can exceed the capacity.
double RequestLimiter::get_refill_rate() const {
  return is_congested_ && in_flight_credit_count_ >= 1 ? 0 : limits_.refill_rate;
}

void RequestLimiter::refill_credits() {
  const TimePoint now = runtime_.get_time();
  credit_count_ = get_credit_count();
  if (in_flight_byte_count_ == 0) {
    byte_credit_count_ += kIdleByteRefillRate * to_seconds(now - refilled_at_);
  }
  byte_credit_count_ = std::min(
      {byte_credit_count_, kMaxByteCreditCount, kMaxInFlightByteCount - in_flight_byte_count_});
  refilled_at_ = now;
}

bool RequestLimiter::has_byte_credits() const {
  return in_flight_byte_count_ == 0 || byte_credit_count_ > 0;
}

RequestLimiter::Waiter* RequestLimiter::find_next_waiter() const {
  if (!urgent_queue_.empty()) return urgent_queue_.back();
  if (queue_.empty() || !has_byte_credits()) return nullptr;
  return is_lifo_ ? queue_.back() : queue_.front();
}

void RequestLimiter::notify_next_waiter() {
  is_lifo_ = !queue_.empty() && runtime_.get_time() >= queue_.front()->stale_at_;
  if (Waiter* waiter = find_next_waiter()) waiter->condition_.notify_all();
}

}  // namespace blobpool
