#include "cli/output/output.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <ranges>
#include <system_error>

namespace blobpool::cli {

void write_output(std::FILE* file, std::string_view bytes) {
  if (bytes.empty()) return;
  if (std::fwrite(bytes.data(), 1, bytes.size(), file) != bytes.size() || std::fflush(file) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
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
      "warning: snapshot {} holds changes that its tables may wrongly lack; restore or delete it\n",
      escape_name(name));
}

}  // namespace blobpool::cli
