#include "base/units.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <array>

#include "blobpool/bytes.h"

namespace blobpool {

std::string format_size(std::uint64_t byte_count) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(byte_count);
  std::size_t unit_index = 0;
  for (; byte_count >= kKiB; byte_count /= kKiB) {
    value /= kKiB;
    ++unit_index;
  }
  return fmt::format("{:.{}f} {}", value, unit_index == 0 ? 0 : 1, kUnits.at(unit_index));
}

std::string format_count(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_duration(Duration duration) {
  return duration == 0s ? "0s" : absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace blobpool
