#include "sql_endpoint/writer_directory.h"

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "clickhouse/disk/ref_names.h"

namespace blobpool::sql_endpoint {

WriterDirectory::WriterDirectory(std::span<const CatalogTable> tables) {
  for (const CatalogTable& table : tables) {
    entries_.emplace(table.name, table);
    if (table.kind != TableKind::exclusive) continue;
    for (const std::string& writer : table.writers) ++table_counts_[writer];
  }
}

const CatalogTable* WriterDirectory::find_entry(const TableName& name) const {
  const auto entry = entries_.find(clickhouse::make_pool_table_name(name));
  return entry == entries_.end() || entry->second.writers.empty() ? nullptr : &entry->second;
}

std::vector<const CatalogTable*> WriterDirectory::list_entries(const std::string& database) const {
  const std::string prefix = clickhouse::make_pool_table_name({database, ""});
  std::vector<const CatalogTable*> entries;
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
    entries.push_back(&entry->second);
  }
  return entries;
}

bool WriterDirectory::has_tables(const Statement& statement) const {
  return std::ranges::all_of(statement.tables,
                             [this](const TableName& name) { return find_entry(name) != nullptr; });
}

std::vector<const CatalogTable*> WriterDirectory::list_deciding_entries(
    const Statement& statement) const {
  if (statement.kind == StatementKind::database_write)
    return list_entries(statement.tables.front().database);
  std::vector<const CatalogTable*> entries;
  const auto add_entries = [&](const std::vector<TableName>& names) {
    for (const TableName& name : names) {
      if (const CatalogTable* entry = find_entry(name); entry != nullptr && !name.table.empty())
        entries.push_back(entry);
    }
  };
  // The entry of a dropped table stays for some minutes, and must not decide where a view runs.
  if (statement.is_materialized_view) add_entries(statement.dependencies);
  add_entries(statement.tables);
  add_entries(statement.dependencies);
  if (statement.kind == StatementKind::creation && !entries.empty()) entries.resize(1);
  return entries;
}

Result<std::string> WriterDirectory::find_writer(const Statement& statement) const {
  std::set<std::string> writers;
  for (const CatalogTable* entry : list_deciding_entries(statement)) {
    if (entry->is_ambiguous) {
      return make_error(ErrorCode::conflict,
                        "a table of the statement has no writer; see `blobpool select-writer`");
    }
    writers.insert_range(entry->writers);
  }
  if (writers.size() <= 1) return writers.empty() ? "" : *writers.begin();
  return make_error(ErrorCode::conflict,
                    "the statement changes tables of several writers; send one statement for each "
                    "table, or send it directly to each writer's ClickHouse");
}

std::vector<std::string> WriterDirectory::rank_creators(std::vector<std::string> members,
                                                        const std::string& database) const {
  std::map<std::string, std::size_t> database_counts;
  for (const CatalogTable* entry : list_entries(database)) {
    for (const std::string& writer : entry->writers) ++database_counts[writer];
  }
  std::ranges::sort(members);
  std::ranges::stable_sort(members, std::greater(), [&](const std::string& member) {
    const auto count = table_counts_.find(member);
    return std::pair(database_counts[member], count == table_counts_.end() ? 0 : count->second);
  });
  return members;
}

}  // namespace blobpool::sql_endpoint
