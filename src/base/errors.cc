#include "base/errors.h"

#include <array>
#include <cstdlib>
#include <utility>

namespace blobpool {

std::string_view get_error_code_name(ErrorCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"storage_unavailable", "throttled", "overloaded", "not_mounted", "unproven",
       "outcome_unknown", "invalid_argument", "unauthorized", "access_denied", "not_found",
       "conflict", "precondition_failed", "too_large", "invalid_range", "corrupt", "unsupported",
       "internal"});
  static_assert(kNames.size() == std::to_underlying(ErrorCode::internal) + 1);
  return kNames.at(std::to_underlying(code));
}

std::string format_as(const Error& error) {
  return fmt::format("{}: {}", get_error_code_name(error.code), error.message);
}

void report_failed_assertion(std::string_view condition, std::source_location location) {
  fmt::print(stderr, "{}:{}: assertion failed: {}\n", location.file_name(), location.line(),
             condition);
  std::abort();
}

}  // namespace blobpool
