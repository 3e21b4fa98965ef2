#pragma once

#include "clickhouse/agent/table_restorer.h"
#include "filesystem/types.h"

namespace blobpool::clickhouse {

class TablesInDoubt;

/// Brings a running ClickHouse up to date with the abandoned commits, once those have an outcome.
/// It replays the definitions in doubt, and then reloads the tables in doubt.
class TableReloader {
 public:
  TableReloader(Member& member, TableHandovers& handovers, TableRestorer& restorer,
                MountSynchronizer synchronize_mount)
      : member_(member),
        handovers_(handovers),
        restorer_(restorer),
        synchronize_mount_(std::move(synchronize_mount)) {}

  /// Runs until the runtime stops.
  Task<> serve_tables();
  /// Reports the tables that are in doubt, or not yet writable again.
  [[nodiscard]] std::optional<HealthProblem> find_problem() const {
    return find_problem(pool_tables_);
  }
  static std::optional<HealthProblem> find_problem(const std::set<std::string>& pool_tables);
  /// Returns those tables, including the ones that the last poll of the mount has missed.
  Task<Result<std::set<std::string>>> fetch_tables();
  /// True for every table until the first listing, since a resumed mount can have any in doubt.
  [[nodiscard]] bool has_table(const std::string& pool_table) const {
    return !has_listing_ || pool_tables_.contains(pool_table);
  }

 private:
  [[nodiscard]] bool is_promoted(const std::string& pool_table) const {
    return handovers_.get_promoter().check_promoted(pool_table).has_value();
  }
  Task<Status> reload_tables();
  Task<Status> replay_statement(filesystem::Inode id, std::vector<TableName> names);
  /// Ends those whose tables are writable again. Requires the restorer's lock.
  Task<Status> end_reloads();
  Task<Status> update_listing();
  /// A failed CREATE OR REPLACE could not drop its temporary table while that was in doubt.
  Task<> drop_replacement(TableName name);
  Task<Status> update_disk(std::function<void(TablesInDoubt&)> function);

  Member& member_;
  TableHandovers& handovers_;
  HandoverContext context_ = handovers_.get_context();
  TableRestorer& restorer_;
  MountSynchronizer synchronize_mount_;
  /// The own pool tables, by UUID.
  std::map<std::string, std::string> tables_in_doubt_;
  /// See DefinitionsInDoubt::list_statements().
  std::map<filesystem::Inode, std::vector<TableName>> statements_in_doubt_;
  /// The tables of both, and those that are being reloaded.
  std::set<std::string> pool_tables_;
  bool has_listing_ = false;
};

}  // namespace blobpool::clickhouse
