#pragma once

#include <set>

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// Tracks the tables whose refs have come from the pool. A ClickHouse that has not loaded such a
/// table since would reuse its block numbers, or replace its definition with an older one.
class TableLoads {
 public:
  TableLoads(Journal& journal, ProcessFinder find_process)
      : find_process_(find_process), readers_(journal, "table_readers") {}

  void require_load(const std::string& uuid) { readers_[uuid] = {}; }
  void remove_table(const std::string& uuid) { readers_.erase(uuid); }
  void record_load(const Node& directory, ThreadId thread);
  /// Logs the cause and fails if `directory` is of a table that the thread's process must load.
  [[nodiscard]] FileStatus check_loaded(const Node& directory, ThreadId thread);

  void record_definition_read(const Node& definition, ThreadId thread);
  /// The same if `node` is a definition, or its flag, that the process has not read. To that
  /// process, the table's database can look empty.
  [[nodiscard]] FileStatus check_definition_read(const Node& node, ThreadId thread) const;

  [[nodiscard]] std::vector<filesystem::UnloadedTable> list_unloaded_tables(
      const std::function<const Node*(std::string_view uuid)>& find_directory) const;

 private:
  struct Readers {
    std::set<ProcessId> of_definition;
    std::set<ProcessId> of_directory;
    /// Since the last load.
    bool has_refused_write = false;
  };

  /// Returns nullptr unless `directory` is of a tracked table.
  Readers* find_readers(const Node& directory);

  ProcessFinder find_process_;
  /// By UUID, until one of them changes the table. Programs such as tar read the same files.
  JournaledMap<std::string, Readers> readers_;
};

/// Whether ClickHouse reads this entry of a table's directory only when it loads the table.
bool is_read_at_table_load(std::string_view name);

}  // namespace blobpool::clickhouse
