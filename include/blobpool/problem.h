#pragma once

#include <cstdint>
#include <string>

namespace blobpool {

enum class Severity : std::uint8_t {
  critical,  ///< Requests or statements fail.
  warning,
};

/// A condition that needs an operator's attention, for as long as it lasts.
struct HealthProblem {
  Severity severity = Severity::warning;
  /// A constant name, such as "clickhouse_unreachable", and a label of `blobpool_problems`.
  std::string kind;
  /// States the effect and its cause, but not the member's name.
  std::string message;

  friend bool operator==(const HealthProblem&, const HealthProblem&) = default;
};

}  // namespace blobpool
