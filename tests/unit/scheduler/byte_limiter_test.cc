#include "store/scheduler/byte_limiter.h"

#include <gtest/gtest.h>

#include <vector>

namespace blobpool {
namespace {

constexpr std::uint64_t kTransferSize = 32 * kMiB;

struct ByteLimiterTest : ::testing::Test {
  /// Starts as many transfers as are admitted.
  std::vector<ByteLimiter::Transfer> start_burst() {
    std::vector<ByteLimiter::Transfer> transfers;
    while (limiter.has_credits()) transfers.push_back(limiter.start_transfer(kTransferSize, now));
    return transfers;
  }

  /// Returns the number of transfers.
  std::size_t run_burst(AttemptOutcome outcome = AttemptOutcome::succeeded) {
    const std::vector<ByteLimiter::Transfer> transfers = start_burst();
    for (const auto& transfer : transfers)
      limiter.finish_transfer(transfer, outcome, /*can_grow=*/true, now);
    return transfers.size();
  }

  /// Has three times the initial limit in flight, and then none.
  void prove_bandwidth() {
    std::vector<ByteLimiter::Transfer> transfers;
    for (const auto& transfer : start_burst()) {
      limiter.finish_transfer(transfer, AttemptOutcome::succeeded, /*can_grow=*/true, now);
      transfers.append_range(start_burst());
    }
    ASSERT_EQ(transfers.size(), 3 * initial_count);
    for (const auto& transfer : transfers)
      limiter.finish_transfer(transfer, AttemptOutcome::succeeded, /*can_grow=*/true, now);
  }

  SchedulerTuning tuning;
  ByteLimiter limiter{tuning};
  TimePoint now;
  std::size_t initial_count =
      static_cast<std::size_t>(tuning.byte_credits.max_count) / kTransferSize;
};

TEST_F(ByteLimiterTest, BurstStartsAtTheProvenLevel) {
  prove_bandwidth();
  EXPECT_EQ(run_burst(), 3 * initial_count);
}

TEST_F(ByteLimiterTest, ProofExpires) {
  prove_bandwidth();
  now += 2 * tuning.byte_credits.proof_half_life;
  EXPECT_EQ(run_burst(), initial_count);
}

TEST_F(ByteLimiterTest, LateTransferEndsTheProof) {
  prove_bandwidth();
  run_burst(AttemptOutcome::succeeded_late);
  EXPECT_LE(run_burst(), initial_count);
}

}  // namespace
}  // namespace blobpool
