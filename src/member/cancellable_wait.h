#pragma once

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/experimental/concurrent_channel.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <memory>

#include "blobpool/result.h"
#include "blobpool/task.h"

namespace blobpool {

/// Runs `wait` on `executor`. A cancellation resumes the caller at once with `operation_aborted`,
/// and leaves `wait` running, so it must have no effect and own its arguments.
template <typename T>
Task<Result<T>> make_cancellable(Executor executor, Task<Result<T>> wait) {
  using Channel =
      asio::experimental::concurrent_channel<void(boost::system::error_code, Result<T>)>;
  const auto channel = std::make_shared<Channel>(executor, 1);
  const auto send_result = [](std::shared_ptr<Channel> output, Task<Result<T>> task) -> Task<> {
    output->try_send(boost::system::error_code(), co_await std::move(task));
  };
  asio::co_spawn(executor, send_result(channel, std::move(wait)), asio::detached);
  co_return co_await channel->async_receive(asio::use_awaitable);
}

}  // namespace blobpool
