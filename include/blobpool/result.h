#pragma once

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>

namespace blobpool {

/// Errors are classified by the caller's next action.
enum class ErrorCode : std::uint8_t {
  // Transient, and the operation had no effect.
  storage_unavailable,
  throttled,  ///< The store answered 503 or 429.
  overloaded,
  not_mounted,
  unproven,
  // Transient, and the operation may have taken effect.
  outcome_unknown,
  // Permanent.
  invalid_argument,
  unauthorized,
  access_denied,  ///< The store refused the credentials, bucket, region or encryption key.
  not_found,
  conflict,
  precondition_failed,
  too_large,
  invalid_range,
  corrupt,
  unsupported,  ///< A newer stored format, or a store that lacks a required feature.
  internal,
};

/// Returns the enumerator's name, such as "not_found".
std::string_view get_error_code_name(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::internal;
  std::string message;

  /// True if repeating the operation later can succeed.
  [[nodiscard]] bool is_transient() const { return code <= ErrorCode::outcome_unknown; }
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

template <typename T>
bool has_error(const Result<T>& result, ErrorCode code) {
  return !result.has_value() && result.error().code == code;
}

}  // namespace blobpool
