#include "clickhouse/disk/file_engines.h"

#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "clickhouse/disk/ref_names.h"
#include "http/fields.h"

namespace blobpool::clickhouse {

std::optional<std::uint64_t> find_log_file_size(std::string_view sizes, std::string_view name) {
  const std::string prefix = fmt::format(R"("{}":{{"size":")", escape_file_name(name));
  const std::size_t position = sizes.find(prefix);
  if (position == std::string_view::npos) return std::nullopt;
  sizes.remove_prefix(position + prefix.size());
  return http::parse_decimal(sizes.substr(0, sizes.find('"')));
}

bool is_set_file_name(std::string_view name) {
  return absl::ConsumeSuffix(&name, ".bin") && http::parse_decimal(name).has_value();
}

}  // namespace blobpool::clickhouse
