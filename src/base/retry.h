#pragma once

#include <string_view>
#include <type_traits>

#include "base/concurrency.h"
#include "base/errors.h"
#include "base/log.h"

namespace blobpool {

struct RetryOptions {
  /// The log event of a failed attempt. If it is empty, nothing is logged.
  std::string_view event;
  TimePoint deadline = kNoDeadline;
  bool retries_permanent_errors = false;
};

/// With these options, retry_operation() cannot fail.
inline RetryOptions make_endless_retry(std::string_view event) {
  return {.event = event, .retries_permanent_errors = true};
}

/// Returns `co_await attempt()`, a Result, and repeats the call after a transient error.
template <typename Attempt>
std::invoke_result_t<Attempt> retry_operation(Runtime& runtime, RetryOptions options,
                                              Attempt attempt) {
  Backoff backoff = make_recovery_backoff(runtime);
  while (true) {
    auto result = co_await attempt();
    if (result) co_return result;
    const bool is_retried = options.retries_permanent_errors || result.error().is_transient();
    if (!options.event.empty()) {
      log_event(is_retried ? LogLevel::warning : LogLevel::error, options.event, "{}",
                result.error());
    }
    if (!is_retried) co_return result;
    // An attempt without the lease makes no request, and should succeed soon after the remount.
    if (result.error().code == ErrorCode::not_mounted) backoff.reset();
    co_await backoff.wait(options.deadline);
    if (runtime.get_time() >= options.deadline) co_return result;
  }
}

}  // namespace blobpool
