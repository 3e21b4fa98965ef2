#pragma once

#include "mount_simulation/agent_process.h"
#include "mount_simulation/database_history.h"
#include "mount_simulation/table_files.h"

namespace blobpool::simulation {

/// A model of the ClickHouse that a schema agent sends its statements to. Every
/// state that a query could see is checked. It must outlive the mount's tasks.
class FollowerProcess {
 public:
  /// `histories` are by database.
  FollowerProcess(Recorder& recorder, MountedMember& mount,
                  std::map<std::string, DatabaseHistory>& histories);

  /// `mount` has begun to serve the calls.
  void start_agent(MountedMember& mount);

  [[nodiscard]] DatabaseState get_tables(const std::string& database) const;
  /// Selects the parts of a random table, and reads them after `duration`.
  Task<> run_query(Duration duration);

 private:
  struct Table {
    std::string uuid;
    std::string shard;
    std::string columns;
    ActiveParts parts;

    [[nodiscard]] std::string get_directory() const {
      return fmt::format(".views/store/{0:.3}/{0}", uuid);
    }
  };
  using TableName = clickhouse::TableName;

  Task<Result<std::string>> run_statement(std::string statement);
  [[nodiscard]] std::string run_select(const std::string& query) const;
  Task<FileStatus> run_command(std::string statement);
  Task<FileStatus> attach_table(TableName name, Table table);
  Task<FileStatus> exchange_tables(TableName name, TableName other_name);
  Task<> refresh_tables(std::string shard);
  void check_table(const TableName& name);

  Recorder& recorder_;
  MountedMember& mount_;
  Runtime& runtime_ = mount_.kernel.get_runtime();
  std::map<std::string, DatabaseHistory>& histories_;
  /// A query shares its table.
  std::map<TableName, std::shared_ptr<Table>> tables_;
  std::multiset<TimePoint> query_start_times_;
  std::list<AgentProcess> agents_;
};

}  // namespace blobpool::simulation
