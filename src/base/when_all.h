#pragma once

#include <array>
#include <concepts>

#include "base/concurrency.h"

namespace blobpool {

/// Runs `tasks` concurrently. As run_in_parallel(), it returns the first error, and only once every
/// task that has started has ended.
template <std::same_as<Task<Status>>... Tasks>
Task<Status> when_all(Runtime& runtime, Tasks... tasks) {
  std::array pending{std::move(tasks)...};
  co_return co_await run_in_parallel(
      runtime, pending.size(), pending.size(),
      [&](std::size_t index) { return std::move(pending.at(index)); });
}

}  // namespace blobpool
