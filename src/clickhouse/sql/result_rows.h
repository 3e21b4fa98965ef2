#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <concepts>
#include <string>
#include <tuple>
#include <vector>

#include "blobpool/result.h"

namespace blobpool::clickhouse {

/// The error for output that cannot be parsed.
std::unexpected<Error> make_reply_error(std::string_view reply);

/// The argument of a column `hex(...)`.
struct HexField {
  std::string value;
};

/// Each returns whether `field` is valid. Only a std::string_view keeps its escape sequences.
bool parse_field(std::string_view field, std::string_view& value);
bool parse_field(std::string_view field, std::string& value);
bool parse_field(std::string_view field, HexField& value);
bool parse_field(std::string_view field, bool& value);
bool parse_field(std::string_view field, double& value);
bool parse_field(std::string_view field, std::integral auto& value) {
  return absl::SimpleAtoi(field, &value);
}

/// Parses the output of a query with FORMAT TSV.
template <typename... Fields>
Result<std::vector<std::tuple<Fields...>>> parse_rows(std::string_view output) {
  std::vector<std::tuple<Fields...>> rows;
  for (const std::string_view line : absl::StrSplit(output, '\n', absl::SkipEmpty())) {
    const std::vector<std::string_view> fields = absl::StrSplit(line, '\t');
    auto field = fields.begin();
    const auto parse_fields = [&](Fields&... values) {
      return (parse_field(*field++, values) && ...);
    };
    if (fields.size() != sizeof...(Fields) || !std::apply(parse_fields, rows.emplace_back()))
      return make_reply_error(line);
  }
  return rows;
}

}  // namespace blobpool::clickhouse
