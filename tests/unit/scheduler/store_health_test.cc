#include <gmock/gmock.h>

#include "store/scheduler/request_scheduler.h"
#include "support/store_fixture.h"

namespace blobpool {
namespace {

using emulator::FaultKind;
using ::testing::ElementsAre;
using enum StoreState;

/// A scheduler that starts a read every 200 ms.
class StoreHealthTest : public ::testing::Test, public testing::StoreFixture {
 protected:
  StoreHealthTest() {
    runtime.spawn([this]() -> Task<> {
      for (;; co_await runtime.sleep_for(200ms)) {
        runtime.spawn([this]() -> Task<> { (void)co_await scheduler_->get_object({"key"}, {}); });
      }
    });
  }
  ~StoreHealthTest() override { time.stop(); }

  [[nodiscard]] StoreHealthStatus get_health() const { return scheduler_->get_statistics().health; }

  std::vector<StoreState> record_states(Duration duration) {
    std::vector states{get_health().state};
    for (const TimePoint end_time = time.get_time() + duration; time.get_time() < end_time;) {
      time.run_for(1ms);
      if (get_health().state != states.back()) states.push_back(get_health().state);
    }
    return states;
  }

  std::unique_ptr<RequestScheduler> scheduler_ = RequestScheduler::create(runtime, store);
};

TEST_F(StoreHealthTest, IsolatedFailuresKeepItHealthy) {
  for (int index = 0; index < 5; ++index) {
    bucket.add_fault({.kind = FaultKind::error, .max_count = 1});
    EXPECT_THAT(record_states(5s), ElementsAre(healthy));
  }
  EXPECT_EQ(get_health().state_age, 25s);
  EXPECT_EQ(get_health().last_error, "");
}

TEST_F(StoreHealthTest, ReportsAnOutageWithin3SecondsAndItsEnd) {
  for (const int status : {503, 500, 403}) {
    bucket.add_fault({.kind = FaultKind::error, .duration = 3s, .status = status});
    EXPECT_THAT(record_states(3s), ElementsAre(healthy, throttled, unavailable));
    EXPECT_THAT(get_health().last_error, ::testing::HasSubstr(std::to_string(status)));
    EXPECT_THAT(record_states(3s), ElementsAre(unavailable, recovering, healthy));
  }
}

TEST_F(StoreHealthTest, RefusedConnectionsAfterAStallAreNoRecovery) {
  bucket.add_fault({.kind = FaultKind::stall, .duration = 3s, .delay = 1h});
  EXPECT_THAT(record_states(3s), ElementsAre(healthy, stalled));
  store.set_connection_refused(true);
  EXPECT_THAT(record_states(10s), ElementsAre(stalled, unavailable));
  store.set_connection_refused(false);
  // This includes the timeouts of the attempts that the stall has lost.
  EXPECT_THAT(record_states(70s), ElementsAre(unavailable, recovering, healthy));
}

TEST_F(StoreHealthTest, PartialFailuresAreThrottling) {
  bucket.add_fault({.kind = FaultKind::throttle, .duration = 10s, .probability = 0.5});
  EXPECT_THAT(record_states(13s), ElementsAre(healthy, throttled, healthy));
}

}  // namespace
}  // namespace blobpool
