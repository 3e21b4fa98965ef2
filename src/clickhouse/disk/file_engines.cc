#include "clickhouse/disk/file_engines.h"

#include <absl/strings/strip.h>

#include "http/fields.h"

namespace blobpool::clickhouse {

bool is_set_file_name(std::string_view name) {
  return absl::ConsumeSuffix(&name, ".bin") && http::parse_decimal(name).has_value();
}

}  // namespace blobpool::clickhouse
