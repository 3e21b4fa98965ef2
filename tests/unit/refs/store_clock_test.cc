#include "refs/head/store_clock.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "refs/head/stamps.h"

namespace blobpool {
namespace {

TEST(StoreClockTest, BoundsHoldUnderDriftAndSlowReplies) {
  SeededRandomGenerator random(1);
  for (const double rate : {1 - kMaxClockDrift, 1.0, 1 + kMaxClockDrift}) {
    const auto get_store_time = [&](TimePoint time) {
      return WallTime(1234ms) +
             std::chrono::floor<WallTime::duration>(time.time_since_epoch() * rate);
    };
    TimePoint now;
    const auto make_reading = [&] {
      const TimePoint sent_at = now;
      now += random.add_jitter(100ms);
      const WallTime date = std::chrono::floor<std::chrono::seconds>(get_store_time(now));
      now += random.add_jitter(random.generate_below(10) == 0 ? 8s : 50ms);
      return StoreDate{date, sent_at};
    };
    const StoreDate first_reading = make_reading();
    StoreClock clock(first_reading, now);
    for (int index = 0; index < 1000; ++index) {
      const StoreDate reading = make_reading();
      clock.add_reading(reading, now);
      now += random.add_jitter(3s);
      const WallTime expiry = get_store_time(now) + 20s;
      ASSERT_LE(clock.get_lower_bound(now), get_store_time(now));
      ASSERT_LE(get_store_time(clock.get_earliest_time(expiry)), expiry);
      ASSERT_GT(clock.get_earliest_time(expiry), now + 17s);
    }
  }
}

TEST(StoreClockTest, NoSkewedNodeStampsAWriteAfterItsLatestStamp) {
  using std::chrono::floor;
  for (std::chrono::milliseconds lease_ttl = 5s; lease_ttl <= 30s; lease_ttl += 500ms) {
    for (WallTime reply_time(100s); reply_time < WallTime(101s); reply_time += 10ms) {
      const WallTime stamp = floor<std::chrono::seconds>(reply_time + lease_ttl / 4);
      ASSERT_LE(stamp, floor<std::chrono::seconds>(reply_time) + get_max_store_skew(lease_ttl));
    }
  }
}

TEST(StoreClockTest, ContradictingReadingReplacesTheBounds) {
  const TimePoint now(1h);
  StoreClock clock({WallTime(100s), now}, now);
  clock.add_reading({WallTime(50s), now}, now);
  EXPECT_EQ(clock.get_lower_bound(now), WallTime(50s));
}

}  // namespace
}  // namespace blobpool
