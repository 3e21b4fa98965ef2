#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "blobpool/time.h"

namespace blobpool::emulator {

/// docs/emulator.md describes each kind.
enum class FaultKind : std::uint8_t {
  throttle,
  stall,
  stall_reply,
  lost_reply,
  bandwidth,
  error,
  truncate_body,
  corrupt_body,
  short_list,
  omit_list_keys,
  partial_delete,
};

/// `put` includes `conditional_put`.
enum class FaultOperation : std::uint8_t { put, get, head, list, remove, conditional_put };

using FaultId = std::uint64_t;

struct FaultRule {
  FaultKind kind = FaultKind::throttle;
  std::optional<Duration> duration;
  double probability = 1;
  /// The number of matching requests that pass before the rule takes effect.
  std::uint64_t skip_count = 0;
  /// The number of affected requests after which the rule has no effect.
  std::optional<std::uint64_t> max_count;
  /// Each of these three matches every request if it is empty.
  std::string access_key;
  std::string key_prefix;
  std::vector<FaultOperation> operations;

  std::optional<double> max_requests_per_second;  ///< throttle
  Duration delay{};                               ///< stall, stall_reply
  std::optional<double> applied_probability;      ///< lost_reply (default 1), error (default 0)
  double bytes_per_second = 0;                    ///< bandwidth
  int status = 500;                               ///< error
};

}  // namespace blobpool::emulator
