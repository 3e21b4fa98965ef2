#pragma once

#include <type_traits>

#include "base/concurrency.h"

namespace blobpool {

/// Returns `co_await attempt()`, a Result, and repeats the call after a transient error until
/// `deadline`.
template <typename Attempt>
auto retry_until(Runtime& runtime, TimePoint deadline, Attempt attempt)
    -> std::invoke_result_t<Attempt> {
  Backoff backoff = make_recovery_backoff(runtime);
  while (true) {
    auto result = co_await attempt();
    if (result || !result.error().is_transient()) co_return result;
    co_await backoff.wait(deadline);
    if (runtime.get_time() >= deadline) co_return result;
  }
}

}  // namespace blobpool
