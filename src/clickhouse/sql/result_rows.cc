#include "clickhouse/sql/result_rows.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "base/errors.h"

namespace blobpool::clickhouse {

std::unexpected<Error> make_reply_error(std::string_view reply) {
  return make_error(ErrorCode::internal, "ClickHouse sent the unexpected reply {:.100?}", reply);
}

bool parse_field(std::string_view field, std::string_view& value) {
  value = field;
  return true;
}

// absl::CUnescape would take the digits after \0 for an octal number.
bool parse_field(std::string_view field, std::string& value) {
  value = absl::StrReplaceAll(field, {{"\\b", "\b"},
                                      {"\\f", "\f"},
                                      {"\\n", "\n"},
                                      {"\\r", "\r"},
                                      {"\\t", "\t"},
                                      {"\\0", std::string_view("\0", 1)},
                                      {"\\'", "'"},
                                      {"\\\\", "\\"}});
  return true;
}

bool parse_field(std::string_view field, HexField& value) {
  return absl::HexStringToBytes(field, &value.value);
}

bool parse_field(std::string_view field, bool& value) { return absl::SimpleAtob(field, &value); }

bool parse_field(std::string_view field, double& value) { return absl::SimpleAtod(field, &value); }

}  // namespace blobpool::clickhouse
