#include "clickhouse/disk/tables_in_doubt.h"

#include "base/log.h"

namespace blobpool::clickhouse {

Node* TablesInDoubt::find_pooled_directory(const Node& node) const {
  Node* directory = layout_.find_table_directory(node);
  return directory != nullptr && layout_.is_pooled_table(*directory) ? directory : nullptr;
}

void TablesInDoubt::add_table(Node& directory, ThreadId thread) {
  const ProcessId process = find_process_(thread);
  if (process == filesystem::kExitedProcess || !check_node(directory)) return;
  processes_[directory.name] = process;
  if (const std::string* table = layout_.find_pooled_table(directory)) {
    log_event(LogLevel::warning, "clickhouse_table_in_doubt",
              "table={} refuses statements until the store has recovered, and it is reloaded",
              *table);
  }
  for (const NodePointer& other : statements_.abort_statements(directory))
    add_table(*other, thread);
}

FileStatus TablesInDoubt::check_node(const Node& node) const {
  if (processes_.empty()) return {};
  const Node* directory = layout_.find_table_directory(node);
  if (directory == nullptr && !node.ref) return {};
  const auto entry =
      processes_.find(directory != nullptr ? directory->name : get_definition_uuid(node));
  return entry == processes_.end() || has_exited(entry->second) ? FileStatus() : make_errno(EAGAIN);
}

std::map<std::string, std::string> TablesInDoubt::list_tables() {
  std::map<std::string, std::string> tables;
  for (const auto& [uuid, process] : auto(processes_.get_map())) {
    const Node* directory = layout_.find_uuid_directory(uuid);
    if (directory == nullptr || has_exited(process)) {
      processes_.erase(uuid);
    } else if (const std::string* table = layout_.find_pooled_table(*directory)) {
      tables[uuid] = *table;
    }
  }
  return tables;
}

}  // namespace blobpool::clickhouse
