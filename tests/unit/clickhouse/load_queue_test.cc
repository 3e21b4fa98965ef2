#include "clickhouse/reconciler/load_queue.h"

#include <gmock/gmock.h>

namespace blobpool::clickhouse {
namespace {

using ::testing::ElementsAre;

constexpr std::size_t kLargePartCount = LoadQueue::kMinLargePartCount;

TEST(LoadQueueTest, RecentlyWrittenTablesPrecedeSmallerOnes) {
  LoadQueue queue;
  queue.add_load("idle", {.part_count = 2});
  queue.add_load("smallest", {.part_count = 1});
  queue.add_load("written", {.idle_time = 1s, .part_count = 3});
  EXPECT_THAT(queue.admit_loads(), ElementsAre("written", "smallest", "idle"));
}

TEST(LoadQueueTest, RequestedLargeLoadLeavesOneSlotToUnrequestedOnes) {
  LoadQueue queue;
  queue.add_load("requested_large", {.is_unrequested = false, .part_count = 2 * kLargePartCount});
  queue.add_load("large", {.part_count = kLargePartCount});
  queue.add_load("first", {.part_count = 1});
  queue.add_load("second", {.part_count = 2});
  queue.add_load("third", {.part_count = 3});
  EXPECT_THAT(queue.admit_loads(), ElementsAre("requested_large", "first"));
  queue.add_load("third", {.is_unrequested = false, .part_count = 3});
  EXPECT_THAT(queue.admit_loads(), ElementsAre("third"));
  queue.remove_load("requested_large");
  EXPECT_THAT(queue.admit_loads(), ElementsAre("large", "second"));
}

}  // namespace
}  // namespace blobpool::clickhouse
