#include "clickhouse/agent/staleness.h"

#include <gtest/gtest.h>

namespace blobpool::clickhouse {
namespace {

constexpr TimePoint kStart(1h);

TEST(LoadPeriodsTest, LagOmitsALoadButNotTheExchangeAfterIt) {
  LoadPeriods periods;
  periods.begin_load(kStart, kStart + 1s);
  EXPECT_EQ(periods.get_lag_without_loads(kStart, kStart + 20s), 1s);
  periods.end_load(kStart + 21s);
  periods.end_load(kStart + 28s);
  EXPECT_EQ(periods.get_lag_without_loads(kStart, kStart + 28s), 8s);
}

TEST(LoadPeriodsTest, LoadCountsUntilTheChangesFromItsPeriodAreLoaded) {
  LoadPeriods periods;
  periods.begin_load(kStart, kStart);
  periods.end_load(kStart + 20s);
  periods.begin_load(kStart, kStart + 21s);
  periods.end_load(kStart + 40s);
  EXPECT_EQ(periods.get_lag_without_loads(kStart, kStart + 40s), 1s);
  EXPECT_EQ(periods.get_lag_without_loads(kStart + 21s, kStart + 42s), 2s);
  EXPECT_EQ(periods.get_lag_without_loads(kStart + 41s, kStart + 50s), 9s);
}

TEST(LoadPeriodsTest, LoadOfAStaleTableDoesNotCount) {
  LoadPeriods periods;
  periods.begin_load(kStart, kStart + 6s);
  periods.end_load(kStart + 26s);
  EXPECT_EQ(periods.get_lag_without_loads(kStart + 6s, kStart + 26s), 20s);
}

}  // namespace
}  // namespace blobpool::clickhouse
