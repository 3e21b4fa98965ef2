#include "http/fields.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace blobpool::http {
namespace {

using TextPair = std::pair<std::string_view, std::string_view>;

constexpr std::string_view kDateFormat = "%a, %d %b %Y %H:%M:%S GMT";

/// Parses "FIRST-LAST", where one of the two numbers may be absent.
std::optional<RangeRequest> parse_positions(std::string_view text) {
  if (!text.contains('-')) return std::nullopt;
  const auto [first, last] = TextPair(absl::StrSplit(text, absl::MaxSplits('-', 1)));
  const RangeRequest range{parse_decimal(first), parse_decimal(last)};
  if ((!range.first && !first.empty()) || (!range.last && !last.empty())) return std::nullopt;
  if (!range.first && !range.last) return std::nullopt;
  if (range.first && range.last && *range.last < *range.first) return std::nullopt;
  return range;
}

}  // namespace

std::optional<ByteRange> RangeRequest::resolve_range(std::uint64_t size) const {
  const std::uint64_t offset = first ? *first : size - std::min(last.value_or(0), size);
  if (offset >= size) return std::nullopt;
  const std::uint64_t last_offset = first && last ? std::min(*last, size - 1) : size - 1;
  return ByteRange{offset, last_offset - offset + 1};
}

std::optional<RangeRequest> parse_range(std::string_view value) {
  if (!absl::ConsumePrefix(&value, "bytes=")) return std::nullopt;
  return parse_positions(value);
}

std::string format_range(ByteRange range) {
  return fmt::format("bytes={}-{}", range.offset, range.get_end() - 1);
}

std::optional<ContentRange> parse_content_range(std::string_view value) {
  if (!absl::ConsumePrefix(&value, "bytes ")) return std::nullopt;
  const auto [positions, total] = TextPair(absl::StrSplit(value, absl::MaxSplits('/', 1)));
  const auto range = parse_positions(positions);
  const auto total_size = parse_decimal(total);
  if (!range || !range->first || !range->last || !total_size || *range->last >= *total_size) {
    return std::nullopt;
  }
  return ContentRange{{*range->first, *range->last - *range->first + 1}, *total_size};
}

std::string format_content_range(ByteRange range, std::uint64_t total_size) {
  return fmt::format("bytes {}-{}/{}", range.offset, range.get_end() - 1, total_size);
}

std::string format_date(WallTime time) { return format_time(kDateFormat, time); }

std::optional<WallTime> parse_date(std::string_view value) {
  return parse_time(kDateFormat, value);
}

std::string format_time(std::string_view format, WallTime time) {
  return absl::FormatTime(format, absl::FromUnixMillis(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

std::optional<WallTime> parse_time(std::string_view format, std::string_view text) {
  absl::Time time;
  // ParseTime also accepts "infinite-future" and years that overflow a sum of milliseconds.
  const absl::Duration max_offset = absl::Hours(24 * 366 * 10'000);
  if (!absl::ParseTime(format, text, &time, nullptr) ||
      absl::AbsDuration(time - absl::UnixEpoch()) > max_offset) {
    return std::nullopt;
  }
  return WallTime(std::chrono::milliseconds(absl::ToUnixMillis(time)));
}

std::optional<std::uint64_t> parse_decimal(std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

}  // namespace blobpool::http
