#include "store/scheduler/byte_limiter.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"

namespace blobpool {

ByteLimiter::Transfer ByteLimiter::start_transfer(std::uint64_t byte_count, TimePoint now) {
  refill_credits(now);
  const Transfer transfer{static_cast<double>(byte_count), now, in_flight_count_ == 0,
                          in_flight_count_ + static_cast<double>(byte_count)};
  credit_count_ -= transfer.byte_count;
  in_flight_count_ += transfer.byte_count;
  return transfer;
}

void ByteLimiter::finish_transfer(const Transfer& transfer, AttemptOutcome outcome, bool can_grow,
                                  TimePoint now) {
  using enum AttemptOutcome;
  refill_credits(now);
  const double seconds_per_byte = to_seconds(now - transfer.started_at) / transfer.byte_count;
  if (transfer.is_alone && (outcome == succeeded || outcome == succeeded_late)) {
    baseline_seconds_per_byte_ = seconds_per_byte;
  }
  double credit_factor = 1;
  proven_count_ = outcome == succeeded ? std::max(proven_count_, transfer.in_flight_count) : 0;
  if (outcome == succeeded) {
    is_bandwidth_limited_ = false;
    if (can_grow) credit_factor = tuning_.byte_credits.timely_factor;
  } else if (outcome == succeeded_late) {
    is_bandwidth_limited_ = true;
    const bool is_congested =
        seconds_per_byte >= tuning_.max_uncongested_slowdown * baseline_seconds_per_byte_;
    credit_factor = can_grow && !is_congested ? tuning_.byte_credits.uncongested_factor
                                              : tuning_.congested_credit_factor;
  } else if (outcome == timed_out) {
    is_bandwidth_limited_ = true;
    credit_factor = 0;
  }
  credit_count_ += transfer.byte_count * credit_factor;
  in_flight_count_ -= transfer.byte_count;
  BLOBPOOL_ASSERT(in_flight_count_ >= 0);
  if (in_flight_count_ == 0) credit_count_ = std::max(credit_count_, 0.0);
}

void ByteLimiter::halve_credits(TimePoint now) {
  proven_count_ = 0;
  refill_credits(now);
  if (credit_count_ > 0) credit_count_ /= 2;
}

void ByteLimiter::reset_after_stall(TimePoint now) {
  proven_count_ = 0;
  refill_credits(now);
  in_flight_count_ = 0;
  credit_count_ = std::max(credit_count_, tuning_.byte_credits.count_after_stall);
  is_bandwidth_limited_ = false;
}

void ByteLimiter::refill_credits(TimePoint now) {
  const SchedulerTuning::ByteCredits& limits = tuning_.byte_credits;
  if (in_flight_count_ == 0)
    credit_count_ += limits.idle_refill_rate * to_seconds(now - refilled_at_);
  proven_count_ *= std::exp2(-to_seconds(now - refilled_at_) / to_seconds(limits.proof_half_life));
  credit_count_ =
      std::min({credit_count_, std::max(limits.max_count, proven_count_ - in_flight_count_),
                limits.max_in_flight_count - in_flight_count_});
  refilled_at_ = now;
}

}  // namespace blobpool
