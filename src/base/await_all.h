#pragma once

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/deferred.hpp>
#include <boost/asio/experimental/parallel_group.hpp>
#include <vector>

#include "blobpool/task.h"

namespace blobpool {

/// Runs `tasks` concurrently on the caller's executor, and returns their results in order.
template <typename T>
Task<std::vector<T>> await_all(std::vector<Task<T>> tasks) {
  if (tasks.empty()) co_return std::vector<T>();
  const Executor executor = co_await asio::this_coro::executor;
  std::vector<decltype(asio::co_spawn(executor, Task<T>(), asio::deferred))> operations;
  operations.reserve(tasks.size());
  for (Task<T>& task : tasks)
    operations.push_back(asio::co_spawn(executor, std::move(task), asio::deferred));
  auto [order, exceptions, results] =
      co_await asio::experimental::make_parallel_group(std::move(operations))
          .async_wait(asio::experimental::wait_for_all(), asio::deferred);
  for (const std::exception_ptr& exception : exceptions) {
    if (exception) std::rethrow_exception(exception);
  }
  co_return std::move(results);
}

}  // namespace blobpool
