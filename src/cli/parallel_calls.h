#pragma once

#include <functional>

#include "base/concurrency.h"

namespace blobpool::cli {

/// run_in_parallel() for a command, which has no Runtime of its own.
inline Task<Status> call_in_parallel(std::size_t count, std::size_t max_concurrency,
                                     std::function<Task<Status>(std::size_t)> function) {
  const Executor executor = co_await asio::this_coro::executor;
  const std::unique_ptr<Clock> clock = make_system_clock(executor);
  SystemRandomGenerator random;
  Runtime runtime(executor, *clock, random);
  co_return co_await run_in_parallel(runtime, count, max_concurrency, std::move(function));
}

}  // namespace blobpool::cli
