#pragma once

#include <cstdint>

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

enum class StampAgreement : std::uint8_t {
  inconclusive,
  agrees,  ///< Last-Modified is not ahead of Date by more than the tolerated skew.
  ahead,
};

/// Compares the `last_modified` of a new object with the store's Date, which showed `send_date` or
/// later when the PUT was sent, and `read_date` in the reply to the GET.
constexpr StampAgreement compare_stamp(WallTime last_modified, WallTime send_date,
                                       WallTime read_date, Duration lease_ttl) {
  const auto skew = get_max_store_skew(lease_ttl);
  if (is_stamp_before(last_modified, send_date + skew)) return StampAgreement::agrees;
  return last_modified > read_date + skew ? StampAgreement::ahead : StampAgreement::inconclusive;
}

}  // namespace blobpool
