#pragma once

#include "base/retry.h"

namespace blobpool::filesystem {

/// A store that denies access, as during a key rotation, is in an outage.
template <typename T>
Result<T> convert_denied_access(Result<T> result) {
  if (has_error(result, ErrorCode::access_denied))
    result.error().code = ErrorCode::storage_unavailable;
  return result;
}

/// Returns `co_await attempt()`, and repeats the call through outages. Failures log `event`.
template <typename Attempt>
std::invoke_result_t<Attempt> retry_through_outages(Runtime& runtime, std::string_view event,
                                                    Attempt attempt) {
  co_return co_await retry_operation(runtime, {event}, [&]() -> std::invoke_result_t<Attempt> {
    co_return convert_denied_access(co_await attempt());
  });
}

}  // namespace blobpool::filesystem
