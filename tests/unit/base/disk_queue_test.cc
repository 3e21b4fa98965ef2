#include "base/disk_queue.h"

#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_future.hpp>
#include <future>

#include "base/io_threads.h"

namespace blobpool {
namespace {

class DiskQueueTest : public ::testing::Test {
 protected:
  std::future<std::optional<int>> start_task(Task<std::optional<int>> task) {
    return asio::co_spawn(threads_.get_next_executor(), std::move(task), asio::use_future);
  }

  std::promise<int> disk_result_;
  std::function<int()> blocked_call_ = [result = disk_result_.get_future().share()] {
    return result.get();
  };
  IoThreads threads_{1, "test-io"};
  DiskQueue disk_{2};
};

TEST_F(DiskQueueTest, SkipsCallsUntilTheOverdueOneHasEnded) {
  EXPECT_EQ(start_task(disk_.try_call(blocked_call_, 500ms)).get(), std::nullopt);
  EXPECT_EQ(start_task(disk_.try_call([] { return 1; }, 1h)).get(), std::nullopt);
  disk_result_.set_value(0);
  while (disk_.is_stalled()) std::this_thread::yield();
  EXPECT_EQ(start_task(disk_.try_call([] { return 2; }, 1h)).get(), 2);
}

TEST_F(DiskQueueTest, ClosingEndsAWaitWithoutTimeout) {
  auto result = start_task(disk_.run_call(blocked_call_));
  EXPECT_EQ(start_task(disk_.run_call([] { return 1; })).get(), 1);
  disk_.close();
  EXPECT_EQ(result.get(), std::nullopt);
  disk_result_.set_value(0);
}

}  // namespace
}  // namespace blobpool
