#pragma once

#include "clickhouse/agent/schema_agent.h"
#include "mount_simulation/database_history.h"
#include "mount_simulation/table_files.h"

namespace blobpool::simulation {

/// The real schema agent, with a model of the ClickHouse that it sends its statements to. Every
/// state that a query could see is checked. It must outlive the mount's tasks.
class FollowerProcess final : private clickhouse::Connection, private filesystem::ViewHost {
 public:
  /// `histories` are by database.
  FollowerProcess(Recorder& recorder, MountedMember& mount,
                  std::map<std::string, DatabaseHistory>& histories);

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
      return fmt::format(".views/{0}/store/{1:.3}/{1}", shard, uuid);
    }
  };
  using TableName = clickhouse::TableName;

  Task<Result<std::string>> run_statement(std::string statement) override;
  void close() override {}
  Task<Status> set_view_entries(std::vector<filesystem::ViewEntry> entries) override {
    co_return mount_.file_system->set_view_entries(entries);
  }
  Task<Status> call_policy(std::string root_name,
                           std::function<void(filesystem::Policy&)> function) override {
    return mount_.file_system->call_policy(std::move(root_name), std::move(function));
  }
  Task<Result<bool>> hold_rename() override {
    co_return co_await mount_.file_system->get_rename_gate().hold_rename();
  }
  Task<Result<bool>> finish_rename(bool is_allowed) override {
    co_return mount_.file_system->get_rename_gate().finish_rename(is_allowed);
  }

  [[nodiscard]] std::string run_select(const std::string& query) const;
  Task<FileStatus> run_command(std::string statement);
  Task<FileStatus> attach_table(TableName name, Table table);
  Task<FileStatus> exchange_tables(TableName name, TableName other_name);
  Task<> refresh_tables(std::string shard);
  void check_table(const TableName& name);

  Recorder& recorder_;
  MountedMember& mount_;
  Runtime& runtime_ = mount_.process.runtime;
  std::map<std::string, DatabaseHistory>& histories_;
  /// A query shares its table.
  std::map<TableName, std::shared_ptr<Table>> tables_;
  std::multiset<TimePoint> query_start_times_;
  clickhouse::SchemaAgent agent_{runtime_, *this, *this, "/mount"};
};

}  // namespace blobpool::simulation
