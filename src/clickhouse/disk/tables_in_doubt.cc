#include "clickhouse/disk/tables_in_doubt.h"

#include "base/log.h"

namespace blobpool::clickhouse {

Node* TablesInDoubt::find_pooled_directory(const Node& node) const {
  Node* directory = node.ref && node.has_state<DefinitionState>()
                        ? layout_.find_uuid_directory(get_definition_uuid(node))
                        : layout_.find_table_directory(node);
  return directory != nullptr && layout_.is_pooled_table(*directory) ? directory : nullptr;
}

void TablesInDoubt::add_table(Node& directory, ThreadId thread) {
  const ProcessId process = find_process_(thread);
  const std::string* table = layout_.find_pooled_table(directory);
  if (table == nullptr || process == filesystem::kExitedProcess || !check_node(directory)) return;
  processes_[directory.name] = process;
  log_event(LogLevel::warning, "clickhouse_table_in_doubt",
            "table={} refuses statements until the store has recovered, and it is reloaded",
            *table);
  for (const NodePointer& other : statements_.abort_statements(directory))
    add_table(*other, thread);
}

FileStatus TablesInDoubt::check_node(const Node& node) const {
  const Node* directory = processes_.empty() ? nullptr : find_pooled_directory(node);
  const auto entry = directory != nullptr ? processes_.find(directory->name) : processes_.end();
  return entry == processes_.end() || has_exited(entry->second) ? FileStatus() : make_errno(EAGAIN);
}

std::map<std::string, std::string> TablesInDoubt::list_tables() {
  processes_.erase_if([this](const auto& entry) {
    const Node* directory = layout_.find_uuid_directory(entry.first);
    return directory == nullptr || check_node(*directory);
  });
  std::map<std::string, std::string> tables;
  for (const auto& [uuid, process] : processes_)
    tables[uuid] = *layout_.find_pooled_table(*layout_.find_uuid_directory(uuid));
  return tables;
}

}  // namespace blobpool::clickhouse
