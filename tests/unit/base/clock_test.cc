#include "base/clock.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

namespace blobpool {
namespace {

TEST(SystemClockTest, ExpiredAlarmDoesNotFireAfterItsClockIsDestroyed) {
  asio::io_context context;
  const std::unique_ptr<Clock> earlier_clock = make_system_clock(context.get_executor());
  std::unique_ptr<Clock> later_clock = make_system_clock(context.get_executor());
  bool has_fired = false;
  // Both handlers are queued before the first one runs.
  earlier_clock->set_alarm(get_boot_time() - 2s, [&] { later_clock.reset(); });
  later_clock->set_alarm(get_boot_time() - 1s, [&] { has_fired = true; });

  context.run();

  EXPECT_EQ(later_clock, nullptr);
  EXPECT_FALSE(has_fired);
}

TEST(SystemClockTest, AlarmInTheDistantPastFires) {
  asio::io_context context;
  const std::unique_ptr<Clock> clock = make_system_clock(context.get_executor());
  bool has_fired = false;
  clock->set_alarm(TimePoint::min(), [&] { has_fired = true; });
  context.run_for(30s);
  EXPECT_TRUE(has_fired);
}

}  // namespace
}  // namespace blobpool
