#include "filesystem/clickhouse/table_loads.h"

#include <ranges>

#include "base/log.h"
#include "filesystem/clickhouse/file_engines.h"

namespace blobpool::filesystem {

bool is_read_at_table_load(std::string_view name) {
  return name == "format_version.txt" || name == kLogSizesFile || is_set_file_name(name);
}

// FREEZE makes directories with the same names under shadow/.
std::set<ProcessId>* TableLoads::find_loaders(const Node& directory) {
  const auto entry = loaders_.find(directory.name);
  return entry != loaders_.end() && directory.get_path()[1] == "store" ? &entry->second : nullptr;
}

void TableLoads::record_load(const Node& directory, ThreadId thread) {
  if (auto* loaders = find_loaders(directory)) loaders->insert(find_process_(thread));
}

FileStatus TableLoads::check_loaded(const Node& directory, ThreadId thread) {
  const auto* loaders = find_loaders(directory);
  if (loaders == nullptr) return {};
  if (loaders->contains(find_process_(thread)) ||
      std::ranges::none_of(std::views::keys(directory.children), is_read_at_table_load)) {
    remove_table(directory.name);
    return {};
  }
  log_event(
      LogLevel::error, "clickhouse_write_refused",
      "ClickHouse has not loaded the current state of the table with uuid={}; restart ClickHouse",
      directory.name);
  return make_errno(EROFS);
}

}  // namespace blobpool::filesystem
