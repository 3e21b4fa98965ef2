#include "base/fair_semaphore.h"

#include <gtest/gtest.h>

#include "support/virtual_time.h"

namespace blobpool {
namespace {

/// Returns how many of 100 requests of one key are served before a later request of another.
std::size_t count_earlier_grants(std::uint64_t capacity) {
  testing::VirtualTime time;
  Runtime& runtime = time.get_runtime();
  FairSemaphore semaphore(runtime, capacity, /*quantum=*/2);
  std::size_t grant_count = 0;
  std::size_t earlier_count = 0;
  const auto hold_unit = [&](std::size_t index) -> Task<Status> {
    const auto permit = co_await semaphore.acquire(index < 100 ? "hot" : "other", 1, kNoDeadline);
    if (index == 100) earlier_count = grant_count;
    ++grant_count;
    EXPECT_LE(semaphore.get_used_units(), capacity);
    co_await runtime.sleep_for(1s);
    co_return Status();
  };
  EXPECT_TRUE(time.run(run_in_parallel(runtime, 101, 101, hold_unit)));
  return earlier_count;
}

TEST(FairSemaphoreTest, AnotherKeyWaitsForOneQuantumOfABacklog) {
  EXPECT_EQ(count_earlier_grants(/*capacity=*/1), 2);
  EXPECT_EQ(count_earlier_grants(/*capacity=*/1000), 2);
}

TEST(FairSemaphoreTest, ExpiredWaitersLeaveTheQueue) {
  testing::VirtualTime time;
  FairSemaphore semaphore(time.get_runtime(), /*capacity=*/1, /*quantum=*/1);
  auto permit = semaphore.try_acquire("key", 1);
  const TimePoint deadline = time.get_time() + 1s;
  EXPECT_TRUE(time.run(run_in_parallel(time.get_runtime(), 3, 3, [&](std::size_t) -> Task<Status> {
    EXPECT_FALSE(co_await semaphore.acquire("key", 1, deadline));
    co_return Status();
  })));
  EXPECT_EQ(semaphore.get_waiter_count(), 0);
  permit.reset();
  EXPECT_TRUE(semaphore.try_acquire("key", 1));
}

}  // namespace
}  // namespace blobpool
