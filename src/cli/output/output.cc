#include "cli/output/output.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <ranges>
#include <system_error>

#include "blobpool/bytes.h"

namespace blobpool::cli {

void write_output(std::FILE* file, std::string_view bytes) {
  if (bytes.empty()) return;
  if (std::fwrite(bytes.data(), 1, bytes.size(), file) != bytes.size() || std::fflush(file) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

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
  return absl::FormatDuration(absl::FromChrono(duration));
}

std::string escape_name(std::string_view name) {
  return std::ranges::any_of(name, absl::ascii_iscntrl) ? fmt::format("{:?}", name)
                                                        : std::string(name);
}

std::string format_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (const auto& [width, cell] : std::views::zip(widths, row)) {
      width = std::max(width, escape_name(cell).size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    std::string line;
    for (const auto& [width, cell] : std::views::zip(widths, row)) {
      line += fmt::format("{:{}}  ", escape_name(cell), width);
    }
    text.append(absl::StripTrailingAsciiWhitespace(line)).push_back('\n');
  }
  return text;
}

std::string format_void_snapshot(std::string_view name) {
  return fmt::format(
      "warning: snapshot {} has a write that is stamped after its lease; restore or delete it\n",
      escape_name(name));
}

}  // namespace blobpool::cli
