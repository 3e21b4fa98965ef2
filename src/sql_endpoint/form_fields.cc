#include "sql_endpoint/form_fields.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <optional>
#include <string>
#include <utility>

namespace blobpool::sql_endpoint {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr std::string_view kHeaderEnd = "\r\n\r\n";
// RFC 2046 allows 70 characters after the two hyphens.
constexpr std::size_t kMaxBoundarySize = 256;

/// Returns nullopt for a file, and for a part without a name.
std::optional<std::string_view> find_field_name(std::string_view header) {
  std::optional<std::string_view> name;
  for (std::string_view attribute : absl::StrSplit(header, absl::ByAnyChar(";\r\n"))) {
    attribute = absl::StripAsciiWhitespace(attribute);
    if (absl::StartsWithIgnoreCase(attribute, "filename=")) return std::nullopt;
    if (!absl::StartsWithIgnoreCase(attribute, "name=")) continue;
    name =
        absl::StripSuffix(absl::StripPrefix(attribute.substr(attribute.find('=') + 1), "\""), "\"");
  }
  return name;
}

}  // namespace

std::vector<FormField> parse_form_fields(std::string_view body_start) {
  body_start = absl::StripLeadingAsciiWhitespace(body_start);
  const std::string_view boundary = body_start.substr(0, body_start.find(kLineEnd));
  if (!boundary.starts_with("--") || boundary.size() > kMaxBoundarySize) return {};
  const std::string delimiter = std::string(kLineEnd).append(boundary);
  std::vector<FormField> fields;
  for (const std::string_view part :
       absl::StrSplit(body_start.substr(boundary.size()), delimiter)) {
    const std::size_t header_size = part.find(kHeaderEnd);
    if (header_size == std::string_view::npos) continue;
    if (const auto name = find_field_name(part.substr(0, header_size)))
      fields.push_back({*name, part.substr(header_size + kHeaderEnd.size())});
  }
  return fields;
}

}  // namespace blobpool::sql_endpoint
