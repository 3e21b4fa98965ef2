#include "clickhouse/disk/tables_in_doubt.h"

#include <ranges>

#include "base/log.h"
#include "filesystem/table_access_cache.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kAccessPollInterval = 20ms;

}  // namespace

TablesInDoubt::TablesInDoubt(const filesystem::PolicyContext& context, const DiskLayout& layout,
                             StatementModel& statements)
    : runtime_(context.runtime),
      member_(context.member),
      access_(context.access),
      find_process_(context.find_process),
      layout_(layout),
      statements_(statements),
      processes_(context.journal, "tables_in_doubt"),
      interrupted_processes_(context.journal, "interrupted_tables"),
      readable_uuids_(context.journal, "readable_tables_in_doubt"),
      reloads_(context.journal, "table_reloads") {
  for (const auto& [uuid, process] : interrupted_processes_)
    runtime_.spawn(watch_interrupted_table(uuid));
}

Node* TablesInDoubt::find_pooled_directory(const Node& node) const {
  Node* directory = layout_.find_table_directory(node);
  return directory != nullptr && layout_.is_pooled_table(*directory) ? directory : nullptr;
}

void TablesInDoubt::add_table(Node& directory, ThreadId thread) {
  begin_doubt(directory.name, find_process_(thread), /*is_interrupted=*/false);
}

void TablesInDoubt::begin_doubt(const std::string& uuid, ProcessId process, bool is_interrupted) {
  if (process == filesystem::kExitedProcess) return;
  if (!is_interrupted) readable_uuids_.erase(uuid);
  const auto [entry, is_new] = processes_.try_emplace(uuid, process);
  if (!is_new && !has_exited(entry->second)) return;
  entry->second = process;
  if (is_interrupted) readable_uuids_.try_emplace(uuid);
  if (const std::string* table = layout_.find_pooled_table(uuid)) {
    log_event(LogLevel::warning, "clickhouse_table_in_doubt",
              "table={} refuses statements until the agent has reloaded it, or ClickHouse restarts",
              *table);
  }
  if (Node* directory = layout_.find_uuid_directory(uuid)) {
    for (const NodePointer& other : statements_.abort_statements(*directory))
      begin_doubt(other->name, process, is_interrupted);
  }
}

void TablesInDoubt::add_interrupted_table(const std::string& uuid) {
  const ProcessId process = statements_.get_process();
  if (process == filesystem::kExitedProcess || layout_.find_pooled_table(uuid) == nullptr) return;
  const bool is_watched = interrupted_processes_.contains(uuid);
  interrupted_processes_[uuid] = process;
  if (!is_watched) runtime_.spawn(watch_interrupted_table(uuid));
}

Task<> TablesInDoubt::watch_interrupted_table(std::string uuid) {
  // A handover removes the definition.
  while (const std::string* table = layout_.find_pooled_table(uuid)) {
    const Result<TableAccess> access = co_await member_.get_table_access(*table);
    const auto entry = interrupted_processes_.get_map().find(uuid);
    if (entry == interrupted_processes_.end() || has_exited(entry->second)) break;
    if (access && access->is_writable) {
      begin_doubt(uuid, entry->second, /*is_interrupted=*/true);
      break;
    }
    co_await runtime_.sleep_for(kAccessPollInterval);
  }
  interrupted_processes_.erase(uuid);
}

void TablesInDoubt::remove_table(const std::string& uuid) {
  processes_.erase(uuid);
  readable_uuids_.erase(uuid);
  interrupted_processes_.erase(uuid);
}

bool TablesInDoubt::is_in_doubt(const std::string& uuid) const {
  if (processes_.contains(uuid) && !has_exited(processes_.at(uuid))) return true;
  if (!interrupted_processes_.contains(uuid)) return false;
  // A call can find the table writable before watch_interrupted_table() does.
  const std::string* table = layout_.find_pooled_table(uuid);
  return table != nullptr && access_.find_writability(*table) == true &&
         !has_exited(interrupted_processes_.at(uuid));
}

FileStatus TablesInDoubt::check_node(const Node& node) const {
  if (processes_.empty() && interrupted_processes_.empty()) return {};
  const Node* directory = layout_.find_table_directory(node);
  if (directory == nullptr && !node.ref) return {};
  return is_in_doubt(directory != nullptr ? directory->name : get_definition_uuid(node))
             ? make_errno(EAGAIN)
             : FileStatus();
}

bool TablesInDoubt::is_readable(Node& file) const {
  const Node& part = file.get_ref_root();
  if (part.role != DirectoryRole::part || !part.ref) return false;
  const Node* directory = layout_.find_table_directory(part);
  return directory != nullptr &&
         (!processes_.contains(directory->name) || readable_uuids_.contains(directory->name));
}

std::map<std::string, std::string> TablesInDoubt::list_tables() {
  std::map<std::string, std::string> tables;
  for (const auto& [uuid, process] : auto(processes_.get_map())) {
    if (!layout_.has_binding(uuid) || has_exited(process)) {
      processes_.erase(uuid);
      readable_uuids_.erase(uuid);
    } else if (const std::string* table = layout_.find_pooled_table(uuid)) {
      tables[uuid] = *table;
    }
  }
  return tables;
}

std::set<std::string> TablesInDoubt::list_refusing_tables() const {
  auto tables = std::views::keys(reloads_.get_map()) | std::ranges::to<std::set>();
  for (const auto* processes : {&processes_, &interrupted_processes_}) {
    for (const auto& [uuid, process] : *processes) {
      const std::string* table = layout_.find_pooled_table(uuid);
      if (table != nullptr && is_in_doubt(uuid)) tables.insert(*table);
    }
  }
  return tables;
}

}  // namespace blobpool::clickhouse
