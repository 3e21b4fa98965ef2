#include "gc/round/delete_rate.h"

#include "base/hashing.h"
#include "gc/round/deleter.h"
#include "support/collector_fixture.h"

namespace blobpool::gc {
namespace {

struct RateOutcome {
  double mean_rate = 0;
  /// The share of the time during which the store throttled.
  double throttled_share = 0;
};

/// Deletes for 20 minutes on a store that throttles above `get_capacity(time)` keys a second.
RateOutcome simulate_deletes(const std::function<double(Duration)>& get_capacity) {
  constexpr Duration kDuration = 20min;
  DeleteRate rate;
  RateOutcome outcome;
  for (Duration time{}; time < kDuration;) {
    const double cost = rate.get_max_batch_cost();
    const double seconds = cost / rate.get_rate();
    time += from_seconds(seconds);
    outcome.mean_rate += cost / to_seconds(kDuration);
    if (rate.get_rate() <= get_capacity(time)) {
      rate.record_success(cost, kDefaultDeleteRateLimit);
    } else {
      rate.record_throttling(TimePoint(time));
      outcome.throttled_share += seconds / to_seconds(kDuration);
    }
  }
  return outcome;
}

TEST(DeleteRateTest, UsesMostOfTheCapacityAndRarelyExceedsIt) {
  for (const double capacity : {700.0, 3'500.0, 10'000.0}) {
    const RateOutcome outcome = simulate_deletes([&](Duration) { return capacity; });
    EXPECT_GT(outcome.mean_rate, 0.6 * capacity);
    EXPECT_LT(outcome.throttled_share, 0.005) << "capacity=" << capacity;
  }
}

TEST(DeleteRateTest, ReturnsToTheLimitAfterAStorm) {
  const RateOutcome outcome =
      simulate_deletes([](Duration time) { return time > 60s && time < 100s ? 0 : 1e6; });
  EXPECT_GT(outcome.mean_rate, 0.9 * kDefaultDeleteRateLimit);
}

TEST(DeleteRateTest, BacklogCausesNoThrottlingOnAStoreWithRatesPerPrefix) {
  testing::MemberFixture fixture({.gc_grace = 1s}, 1,
                                 {.latency = emulator::LatencyProfile::make_s3_strict()});
  for (int index = 0; index < 100'000; ++index) {
    fixture.bucket.put_body(make_blob_key({1, compute_hash(std::to_string(index))}), Bytes("x"));
  }
  const auto& leader = fixture.start_process({.name = "leader"});
  fixture.time.run_for(45s);
  EXPECT_EQ(fixture.bucket.list_keys("blobs/").size(), 0);
  EXPECT_THAT(fixture.get_status(leader).statistics.store.classes,
              ::testing::Each(::testing::Field(&RequestClassStatistics::throttled_count, 0)));
}

}  // namespace
}  // namespace blobpool::gc
