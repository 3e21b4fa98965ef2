#include "clickhouse/disk/file_engines.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <array>

#include "base/log.h"
#include "http/fields.h"

namespace blobpool::clickhouse {
namespace {

constexpr auto kFileEngines = std::to_array<std::string_view>(
    {"Log", "TinyLog", "StripeLog", "Set", "Join", "EmbeddedRocksDB"});
constexpr auto kDiskSettings = std::to_array<std::string_view>(
    {" disk = ", " storage_policy = ", " persistent = 0", " persistent = false"});

/// The rest of the line after `keyword`. ClickHouse starts a line for each clause, and escapes the
/// line breaks in literals.
std::string_view find_clause(std::string_view statement, std::string_view keyword) {
  const std::size_t position = statement.find(keyword);
  if (position == std::string_view::npos) return {};
  statement.remove_prefix(position + keyword.size());
  return statement.substr(0, statement.find('\n'));
}

}  // namespace

bool is_set_file_name(std::string_view name) {
  return absl::ConsumeSuffix(&name, ".bin") && http::parse_decimal(name).has_value();
}

bool has_file_engine(std::string_view statement) {
  const std::string_view engine_clause = find_clause(statement, "\nENGINE = ");
  // A second argument of File is its path.
  if (engine_clause.starts_with("File(")) return !engine_clause.contains(',');
  return std::ranges::contains(kFileEngines, engine_clause.substr(0, engine_clause.find('(')));
}

FileStatus check_engine_disk(std::string_view table, std::string_view statement) {
  const std::string_view settings = find_clause(statement, "\nSETTINGS");
  if (!has_file_engine(statement) ||
      std::ranges::any_of(kDiskSettings, [&](auto name) { return settings.contains(name); })) {
    return {};
  }
  log_event(LogLevel::error, "clickhouse_write_refused",
            "table={} would have its rows only on the local disk; add SETTINGS disk = "
            "'blobpool' if the engine has that setting, or use a database with SETTINGS disk = "
            "'default'",
            table);
  return make_errno(EPERM);
}

}  // namespace blobpool::clickhouse
