#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "blobpool/bytes.h"
#include "blobpool/time.h"

// The values of the Range, Content-Range and date header fields (RFC 9110).

namespace blobpool::http {

/// One range of a Range header.
struct RangeRequest {
  /// Absent in "bytes=-N", where `last` is the number of final bytes.
  std::optional<std::uint64_t> first;
  /// Inclusive. Absent in "bytes=N-".
  std::optional<std::uint64_t> last;

  /// Returns the selected bytes of a body of `size` bytes, or nullopt if there are none.
  [[nodiscard]] std::optional<ByteRange> resolve_range(std::uint64_t size) const;
};

/// Returns nullopt if `value` is malformed or has several ranges.
std::optional<RangeRequest> parse_range(std::string_view value);
/// `range` must not be empty.
std::string format_range(ByteRange range);

struct ContentRange {
  ByteRange range;
  std::uint64_t total_size = 0;
};

std::optional<ContentRange> parse_content_range(std::string_view value);
/// `range` must not be empty.
std::string format_content_range(ByteRange range, std::uint64_t total_size);

/// As in "Sun, 06 Nov 1994 08:49:37 GMT". Truncates to seconds.
std::string format_date(WallTime time);
std::optional<WallTime> parse_date(std::string_view value);

/// Converts between UTC times and text, with the specifiers of absl::FormatTime.
std::string format_time(std::string_view format, WallTime time);
std::optional<WallTime> parse_time(std::string_view format, std::string_view text);

/// Accepts only decimal digits.
std::optional<std::uint64_t> parse_decimal(std::string_view text);

}  // namespace blobpool::http
