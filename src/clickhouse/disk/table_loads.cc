#include "clickhouse/disk/table_loads.h"

#include <absl/strings/strip.h>

#include <ranges>

#include "base/log.h"
#include "clickhouse/disk/file_engines.h"

namespace blobpool::clickhouse {
namespace {

FileStatus refuse_change(std::string_view uuid) {
  log_event(
      LogLevel::error, "clickhouse_write_refused",
      "ClickHouse has not loaded the current state of the table with uuid={}; restart ClickHouse",
      uuid);
  return make_errno(EROFS);
}

}  // namespace

bool is_read_at_table_load(std::string_view name) {
  return name == "format_version.txt" || name == kLogSizesFile || is_set_file_name(name);
}

// FREEZE makes directories with the same names under shadow/.
std::set<ProcessId>* TableLoads::find_loaders(const Node& directory) {
  const auto entry = readers_.find(directory.name);
  return entry != readers_.end() && directory.get_path()[1] == "store" ? &entry->second.of_directory
                                                                       : nullptr;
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
  return refuse_change(directory.name);
}

void TableLoads::record_definition_read(const Node& definition, ThreadId thread) {
  const auto entry = readers_.find(get_definition_uuid(definition));
  if (entry != readers_.end()) entry->second.of_definition.insert(find_process_(thread));
}

FileStatus TableLoads::check_definition_read(const Node& node, ThreadId thread) const {
  if (!node.ref || node.is_directory()) return {};
  const Node* definition = node.parent->find_child(absl::StripSuffix(node.name, ".detached"));
  const auto entry =
      definition != nullptr ? readers_.find(get_definition_uuid(*definition)) : readers_.end();
  if (entry == readers_.end() || entry->second.of_definition.contains(find_process_(thread)))
    return {};
  return refuse_change(entry->first);
}

}  // namespace blobpool::clickhouse
