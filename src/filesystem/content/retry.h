#pragma once

#include <cerrno>

#include "base/concurrency.h"
#include "base/log.h"

namespace blobpool::filesystem {

/// Repeats `attempt`, which returns a Task of a Result, while its error is transient. Engines take
/// any errno for damage, so the file system blocks through an outage.
template <typename Attempt>
std::invoke_result_t<Attempt> retry_while_transient(Runtime& runtime, std::string_view event,
                                                    Attempt attempt) {
  for (Backoff backoff = make_recovery_backoff(runtime);; co_await backoff.wait()) {
    auto result = co_await attempt();
    if (result) co_return result;
    const bool is_transient = result.error().is_transient();
    log_event(is_transient ? LogLevel::warning : LogLevel::error, event, "{}", result.error());
    if (!is_transient) co_return result;
    // An attempt without the lease makes no request, and should succeed soon after the remount.
    if (result.error().code == ErrorCode::not_mounted) backoff.reset();
  }
}

/// The errno of a read's permanent error. `not_found` means a drop, and all others damage.
inline int get_read_errno(const Error& error) {
  return error.code == ErrorCode::not_found ? ESTALE : EIO;
}

}  // namespace blobpool::filesystem
