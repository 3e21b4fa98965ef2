#pragma once

#include <fmt/format.h>

#include <source_location>

#include "blobpool/result.h"

namespace blobpool {

template <typename... Arguments>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                  Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

/// Lets fmt print an Error as "code: message".
std::string format_as(const Error& error);

[[noreturn]] void report_failed_assertion(
    std::string_view condition, std::source_location location = std::source_location::current());

}  // namespace blobpool

/// Aborts on a defect in this code, in every build type. Bad input and corrupt objects are errors.
#define BLOBPOOL_ASSERT(...) \
  ((__VA_ARGS__) ? void() : ::blobpool::report_failed_assertion(#__VA_ARGS__))

#define BLOBPOOL_CONCATENATE_TOKENS(left, right) left##right
#define BLOBPOOL_CONCATENATE(left, right) BLOBPOOL_CONCATENATE_TOKENS(left, right)

#define BLOBPOOL_PROPAGATE(return_keyword, ...)                          \
  do {                                                                   \
    if (auto checked_result = (__VA_ARGS__); !checked_result) {          \
      return_keyword std::unexpected(std::move(checked_result).error()); \
    }                                                                    \
  } while (false)

#define BLOBPOOL_ASSIGN(return_keyword, result, target, ...)                \
  auto result = (__VA_ARGS__);                                              \
  if (!(result)) return_keyword std::unexpected(std::move(result).error()); \
  target = *std::move(result)

/// Evaluate a Result and return its error from the enclosing function or coroutine.
#define RETURN_IF_ERROR(...) BLOBPOOL_PROPAGATE(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) BLOBPOOL_PROPAGATE(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  BLOBPOOL_ASSIGN(return, BLOBPOOL_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  BLOBPOOL_ASSIGN(co_return, BLOBPOOL_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)
