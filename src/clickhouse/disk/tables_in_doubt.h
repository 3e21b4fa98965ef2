#pragma once

#include "clickhouse/disk/statements/statement_model.h"

namespace blobpool::clickhouse {

/// A table is *in doubt* once an outage has failed a call whose change is still being committed.
/// ClickHouse then has the state before that statement, and would roll the files back to it. So no
/// file of the table can be opened or changed until ClickHouse has unloaded it. The disk keeps what
/// a kill of ClickHouse inside that call would have left. journal/failed-reads.md has the reasons.
///
/// A table is *interrupted* if a call was refused after ClickHouse may have changed its memory, or
/// if another interface has removed one of its files. It
/// is in doubt once it is writable, and a handover unloads it instead. Its committed parts stay
/// readable in both cases, because no change of it is pending.
class TablesInDoubt {
 public:
  TablesInDoubt(const filesystem::PolicyContext& context, const DiskLayout& layout,
                StatementModel& statements);

  /// The directory of the pooled table that `node` is or is in, or nullptr.
  [[nodiscard]] Node* find_pooled_directory(const Node& node) const;
  void add_table(Node& directory, ThreadId thread);
  /// Does nothing unless `uuid` is that of a pooled table or view.
  void add_interrupted_table(const std::string& uuid);
  /// Call it once ClickHouse has unloaded the table.
  void remove_table(const std::string& uuid);
  /// The same, unless a commit of the table has been abandoned.
  void remove_interrupted_table(const std::string& uuid) {
    if (!processes_.contains(uuid) || readable_uuids_.contains(uuid)) remove_table(uuid);
  }
  /// Fails with EAGAIN if `node` defines or is in a table in doubt.
  [[nodiscard]] FileStatus check_node(const Node& node) const;
  /// Whether `file` is in a committed part of a table that has only been interrupted.
  [[nodiscard]] bool is_readable(Node& file) const;
  /// Returns the pool tables, by UUID.
  std::map<std::string, std::string> list_tables();
  /// Returns the pool tables that refuse statements now, including those that are being reloaded.
  [[nodiscard]] std::set<std::string> list_refusing_tables() const;

  /// During a reload, the name of a table can be that of its read-only copy in ClickHouse. A DROP
  /// or RENAME of that copy would move the table's own definition.
  void begin_reload(const std::string& pool_table) { reloads_.try_emplace(pool_table); }
  void end_reload(const std::string& pool_table) { reloads_.erase(pool_table); }
  [[nodiscard]] const auto& get_reloads() const { return reloads_.get_map(); }

 private:
  [[nodiscard]] bool has_exited(ProcessId process) const {
    return find_process_(process) == filesystem::kExitedProcess;
  }
  [[nodiscard]] bool is_in_doubt(const std::string& uuid) const;
  void begin_doubt(const std::string& uuid, ProcessId process, bool is_interrupted);
  Task<> watch_interrupted_table(std::string uuid);

  Runtime& runtime_;
  Member& member_;
  const filesystem::TableAccessCache& access_;
  ProcessFinder find_process_;
  const DiskLayout& layout_;
  StatementModel& statements_;
  /// By UUID, the ClickHouse that has the outdated state.
  JournaledMap<std::string, ProcessId> processes_;
  JournaledMap<std::string, ProcessId> interrupted_processes_;
  /// The keys of `processes_` that have only been interrupted.
  JournaledMap<std::string, std::monostate> readable_uuids_;
  /// By pool table.
  JournaledMap<std::string, std::monostate> reloads_;
};

}  // namespace blobpool::clickhouse
