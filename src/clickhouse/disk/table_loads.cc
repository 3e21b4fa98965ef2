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

// ClickHouse opens no empty file of a Set or Join table.
bool has_loadable_state(const Node& directory) {
  return std::ranges::any_of(std::views::values(directory.children), [](const NodePointer& file) {
    const bool is_empty = file->content && file->content->get_size() == 0;
    return is_read_at_table_load(file->name) && !(is_empty && is_set_file_name(file->name));
  });
}

}  // namespace

bool is_read_at_table_load(std::string_view name) {
  return name == "format_version.txt" || name == kLogSizesFile || is_set_file_name(name);
}

// FREEZE makes directories with the same names under shadow/.
TableLoads::Readers* TableLoads::find_readers(const Node& directory) {
  const auto entry = readers_.find(directory.name);
  return entry != readers_.end() && directory.get_path()[1] == "store" ? &entry->second : nullptr;
}

void TableLoads::record_load(const Node& directory, ThreadId thread) {
  if (Readers* readers = find_readers(directory)) {
    readers->of_directory.insert(find_process_(thread));
    readers->has_refused_write = false;
  }
}

FileStatus TableLoads::check_loaded(const Node& directory, ThreadId thread) {
  Readers* readers = find_readers(directory);
  if (readers == nullptr) return {};
  if (readers->of_directory.contains(find_process_(thread)) || !has_loadable_state(directory)) {
    remove_table(directory.name);
    return {};
  }
  readers->has_refused_write = true;
  return refuse_change(directory.name);
}

std::vector<filesystem::UnloadedTable> TableLoads::list_unloaded_tables(
    const std::function<const Node*(std::string_view uuid)>& find_directory) const {
  std::vector<filesystem::UnloadedTable> tables;
  for (const auto& [uuid, readers] : readers_) {
    if (!readers.of_directory.empty() && !readers.has_refused_write) continue;
    const Node* directory = find_directory(uuid);
    if (directory != nullptr && has_loadable_state(*directory))
      tables.push_back({uuid, readers.has_refused_write});
  }
  return tables;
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
