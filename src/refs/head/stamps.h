#pragma once

#include "blobpool/time.h"

// Comparisons of a store's Date and Last-Modified headers.

namespace blobpool {

/// The resolution of Date and Last-Modified.
inline constexpr auto kStampResolution = 1s;

/// The protocol tolerates a skew of a quarter of the TTL between the store's nodes. Their times are
/// truncated to seconds, so they can differ by that much, rounded up.
constexpr std::chrono::seconds get_max_store_skew(Duration lease_ttl) {
  return std::chrono::ceil<std::chrono::seconds>(lease_ttl / 4);
}

/// True if every time that truncates to `stamp` is before `deadline`.
constexpr bool is_stamp_before(WallTime stamp, WallTime deadline) {
  return stamp + kStampResolution <= deadline;
}

}  // namespace blobpool
