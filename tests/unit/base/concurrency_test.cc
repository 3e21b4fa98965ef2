#include "base/concurrency.h"

#include <gmock/gmock.h>

#include "blobpool/bytes.h"
#include "support/virtual_time.h"

namespace blobpool {
namespace {

using ::testing::ElementsAre;

TEST(ConditionTest, WaitReturnsFalseAtDeadline) {
  testing::VirtualTime time;
  Condition condition(time.get_runtime());
  const TimePoint deadline = time.get_time() + 5s;
  EXPECT_FALSE(time.run(condition.wait(deadline)));
  EXPECT_EQ(time.get_time(), deadline);
}

TEST(RunInParallelTest, LimitsConcurrencyAndStartsNoCallAfterError) {
  testing::VirtualTime time;
  Runtime& runtime = time.get_runtime();
  const TimePoint start_time = time.get_time();
  std::size_t call_count = 0;
  const Status status =
      time.run(run_in_parallel(runtime, 100, 4, [&](std::size_t index) -> Task<Status> {
        ++call_count;
        co_await runtime.sleep_for(1s);
        if (index == 4) co_return make_error(ErrorCode::corrupt, "index={}", index);
        co_return Status();
      }));
  EXPECT_TRUE(has_error(status, ErrorCode::corrupt));
  EXPECT_EQ(call_count, 8);
  EXPECT_EQ(time.get_time() - start_time, 2s);
}

TEST(RuntimeTest, StopUnwindsNestedTasks) {
  testing::VirtualTime time;
  Runtime& runtime = time.add_runtime();
  runtime.spawn([&]() -> Task<> {
    (void)co_await run_in_parallel(runtime, 3, 3, [&](std::size_t) -> Task<Status> {
      co_await runtime.sleep_for(1h);
      co_return Status();
    });
    ADD_FAILURE() << "the task continued after stop()";
  });
  time.run_for(1s);
  EXPECT_EQ(runtime.get_task_count(), 4);
  runtime.stop();
  time.run_for(1s);
  EXPECT_EQ(runtime.get_task_count(), 0);
}

TEST(SemaphoreTest, ServesWaitersInArrivalOrder) {
  testing::VirtualTime time;
  Runtime& runtime = time.get_runtime();
  Semaphore semaphore(runtime, 10);
  std::vector<int> served_units;
  for (const int units : {6, 20, 1}) {
    runtime.spawn([&, units]() -> Task<> {
      const auto permit = co_await semaphore.acquire(units);
      served_units.push_back(units);
      co_await runtime.sleep_for(1s);
    });
  }
  time.run_for(10s);
  EXPECT_THAT(served_units, ElementsAre(6, 20, 1));
  EXPECT_EQ(semaphore.get_used_units(), 0);
}

TEST(SemaphoreTest, ServesEveryWaiterThatFitsAtTheRelease) {
  testing::VirtualTime time;
  Runtime& runtime = time.get_runtime();
  Semaphore semaphore(runtime, 10);
  std::optional<Semaphore::Permit> permit = semaphore.try_acquire(10);
  for (int index = 0; index < 4; ++index) {
    runtime.spawn([&]() -> Task<> { EXPECT_TRUE(co_await semaphore.acquire(3)); });
  }
  time.run_for(1s);
  permit.reset();
  EXPECT_EQ(semaphore.get_used_units(), 9);
  EXPECT_EQ(semaphore.get_waiter_count(), 1);
  time.run_for(1s);
  EXPECT_EQ(semaphore.get_used_units(), 0);
}

TEST(SemaphoreTest, ServesTheSuccessorOfAWaiterThatTimesOut) {
  testing::VirtualTime time;
  Runtime& runtime = time.get_runtime();
  Semaphore semaphore(runtime, 10);
  const std::optional<Semaphore::Permit> permit = semaphore.try_acquire(6);
  std::vector<bool> outcomes;
  for (const int units : {6, 4}) {
    runtime.spawn([&, units]() -> Task<> {
      const TimePoint deadline = units == 6 ? runtime.get_time() + 1s : kNoDeadline;
      outcomes.push_back((co_await semaphore.acquire(units, deadline)).has_value());
    });
  }
  time.run_for(2s);
  EXPECT_THAT(outcomes, ElementsAre(false, true));
  EXPECT_EQ(semaphore.get_used_units(), 6);
}

TEST(ByteChainTest, SliceSpansSegments) {
  ByteChain chain(Bytes("abc"));
  chain.append(Bytes("defg"));
  chain.append(Bytes("hi"));
  EXPECT_EQ(chain.get_slice(2, 6).flatten().get_view(), "cdefgh");
}

}  // namespace
}  // namespace blobpool
