// Runs random operations on a RequestLimiter, beside a model of its queue and of its bounds.

#include "store/scheduler/request_limiter.h"

#include <gtest/gtest.h>

#include "support/virtual_time.h"

namespace blobpool {
namespace {

constexpr RequestLimits kLimits{.max_concurrency = 24, .refill_rate = 2, .success_gain = 0.5};
constexpr SchedulerTuning kTuning;
constexpr std::uint64_t kLargeTransferSize = 128 * kMiB;

class RequestLimiterTest : public ::testing::TestWithParam<int> {
 protected:
  struct Call {
    std::unique_ptr<RequestLimiter::Waiter> waiter;
    TimePoint stale_at;
  };

  void add_call() {
    const Duration timeout = 1s * (1 + random_.generate_below(20));
    queue_.push_back(
        {std::make_unique<RequestLimiter::Waiter>(limiter_, condition_, time_.get_time() + timeout),
         time_.get_time() + timeout / 2});
  }

  void remove_call(std::size_t index) {
    queue_.erase(std::next(queue_.begin(), static_cast<std::ptrdiff_t>(index)));
    update_order();
  }

  void update_order() { is_lifo_ = !queue_.empty() && time_.get_time() >= queue_.front().stale_at; }

  bool admit_next_call() {
    if (queue_.empty()) return false;
    const Call& expected = is_lifo_ ? queue_.back() : queue_.front();
    for (const Call& call : queue_) {
      EXPECT_TRUE(&call == &expected || call.waiter->get_admission_time() == kNoDeadline);
    }
    if (expected.waiter->get_admission_time() > time_.get_time()) return false;
    in_flight_.push_back(limiter_.acquire(1, transfer_size_));
    max_credit_count_ -= 1;
    remove_call(is_lifo_ ? queue_.size() - 1 : 0);
    ++admitted_count_;
    return true;
  }

  void finish_attempt(AttemptOutcome outcome) {
    if (in_flight_.empty()) return;
    std::swap(in_flight_[random_.generate_below(in_flight_.size())], in_flight_.back());
    const double unused_count = limiter_.get_credit_count();
    limiter_.release(in_flight_.back(), outcome);
    in_flight_.pop_back();
    update_order();
    if (outcome == AttemptOutcome::failed || outcome == AttemptOutcome::timed_out) {
      success_count_ = 0;
      max_credit_count_ = std::min(max_credit_count_, std::max(1.0, max_credit_count_ / 2));
      return;
    }
    double returned_count = 1;
    if (outcome != AttemptOutcome::inconclusive) {
      const bool is_fast = ++success_count_ >= kTuning.credits.fast_growth_success_count;
      returned_count += is_fast ? kTuning.credits.fast_growth_gain : kLimits.success_gain;
    }
    add_credits(returned_count);
    const double min_returned_count = outcome == AttemptOutcome::overtaken ? 0.5 : 1;
    EXPECT_GE(limiter_.get_credit_count() + 1e-6, unused_count + min_returned_count);
  }

  void add_credits(double count) {
    max_credit_count_ = std::min(max_credit_count_ + count,
                                 kLimits.max_concurrency - static_cast<double>(in_flight_.size()));
  }

  void advance_time(Duration duration) {
    time_.run_for(duration);
    add_credits(kLimits.refill_rate * to_seconds(duration));
  }

  void end_stall() {
    limiter_.reset_after_stall();
    update_order();
    const double credit_count = limiter_.get_credit_count();
    EXPECT_GE(credit_count, kTuning.credits.count_after_recovery);
    for (const auto& lost : std::exchange(in_flight_, {}))
      limiter_.release(lost, AttemptOutcome::timed_out);
    EXPECT_EQ(limiter_.get_credit_count(), credit_count);
    max_credit_count_ = std::max(max_credit_count_, kTuning.credits.count_after_recovery);
    success_count_ = kTuning.credits.fast_growth_success_count;
  }

  /// Below the limits of concurrency and bytes, a call starts even if no attempt ever ends.
  void expect_progress() {
    advance_time(
        from_seconds(1.01 / (kLimits.refill_rate * kTuning.credits.congested_refill_factor)));
    const double limit = transfer_size_ == kLargeTransferSize ? 1 : kLimits.max_concurrency;
    if (!queue_.empty() && static_cast<double>(in_flight_.size()) < limit) {
      EXPECT_TRUE(admit_next_call());
    }
  }

  void apply_random_operation(double success_probability) {
    const std::uint64_t percentile = random_.generate_below(100);
    if (percentile < 40) {
      add_call();
    } else if (percentile < 80) {
      const auto other = static_cast<AttemptOutcome>(random_.generate_below(6));
      finish_attempt(random_.generate_fraction() < success_probability ? AttemptOutcome::succeeded
                                                                       : other);
    } else if (percentile < 90) {
      advance_time(random_.add_jitter(200ms));
    } else if (percentile < 97) {
      if (!queue_.empty()) remove_call(random_.generate_below(queue_.size()));
    } else {
      percentile < 99 ? expect_progress() : end_stall();
    }
  }

  testing::VirtualTime time_;
  SeededRandomGenerator random_{static_cast<std::uint64_t>(GetParam())};
  const std::uint64_t transfer_size_ = GetParam() % 2 == 0 ? kKiB : kLargeTransferSize;
  RequestLimiter limiter_{time_.get_runtime(), kTuning, kLimits};
  Condition condition_{time_.get_runtime()};
  std::list<Call> queue_;
  std::vector<RequestLimiter::Permit> in_flight_;
  double max_credit_count_ = kLimits.max_concurrency;
  std::uint64_t success_count_ = 0;
  bool is_lifo_ = false;
  int admitted_count_ = 0;
};

TEST_P(RequestLimiterTest, KeepsItsOrderAndBounds) {
  for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
    apply_random_operation(/*success_probability=*/0.5 * (step / 500 % 3));
    while (admit_next_call()) {
    }
    const auto in_flight_count = static_cast<double>(in_flight_.size());
    EXPECT_LE(in_flight_count, kLimits.max_concurrency);
    EXPECT_LT((in_flight_count - 1) * static_cast<double>(transfer_size_),
              kTuning.byte_credits.max_in_flight_count);
    EXPECT_GE(limiter_.get_credit_count(), -1e-6);
    EXPECT_LE(limiter_.get_credit_count(), max_credit_count_ + 1e-6) << "step=" << step;
  }
  EXPECT_GT(admitted_count_, 1000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RequestLimiterTest, ::testing::Range(0, 8));

}  // namespace
}  // namespace blobpool
