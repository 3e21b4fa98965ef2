#include "base/stop_runtime.h"

#include <boost/asio/use_future.hpp>
#include <thread>

namespace blobpool {

void stop_runtime(Runtime& runtime, const std::function<void()>& cancel_io) {
  const auto stop_and_count_tasks = [&]() -> Task<std::size_t> {
    runtime.stop();
    cancel_io();
    co_return runtime.get_task_count();
  };
  const auto poll_task_count = [&] {
    return asio::co_spawn(runtime.get_executor(), stop_and_count_tasks, asio::use_future).get();
  };
  while (poll_task_count() > 0) std::this_thread::sleep_for(1ms);
  poll_task_count();  // Runs the destructors that the last tasks have posted.
}

}  // namespace blobpool
