#pragma once

#include "blobpool/problem.h"
#include "clickhouse/reconciler/demotion_executor.h"
#include "filesystem/types.h"

namespace blobpool::clickhouse {

/// Polls the mount for abandoned commits. Once those have an outcome, it replays the definitions in
/// doubt, and then requests the reloads of the tables in doubt.
class DoubtResolver {
 public:
  DoubtResolver(HandoverContext& context, TableRegistry& registry,
                const DemotionExecutor& demotions, MountSynchronizer synchronize_mount)
      : context_(context),
        registry_(registry),
        demotions_(demotions),
        synchronize_mount_(std::move(synchronize_mount)) {}

  /// Runs until the runtime stops.
  Task<> resolve_doubts();
  /// The tables that were in doubt, or not yet writable again, at the last poll.
  [[nodiscard]] const std::set<std::string>& get_tables() const { return pool_tables_; }
  /// Returns those tables, including the ones that the last poll has missed.
  Task<Result<std::set<std::string>>> fetch_tables();
  /// Fails if `pool_table` is one of them.
  Task<Status> check_table(std::string pool_table);
  [[nodiscard]] std::optional<HealthProblem> find_problem(
      const std::set<std::string>& pool_tables) const;

 private:
  Task<Status> poll_mount();
  Task<Status> update_listing();
  Task<Status> start_replay(filesystem::Inode id, std::vector<TableName> names);
  Task<Status> replay_statement(filesystem::Inode id, std::vector<TableName> names,
                                std::string statement);
  /// A failed CREATE OR REPLACE could not drop its temporary table while that was in doubt.
  Task<> drop_replacement(TableName name);

  HandoverContext& context_;
  TableRegistry& registry_;
  const DemotionExecutor& demotions_;
  MountSynchronizer synchronize_mount_;
  /// By UUID, the own pool tables that have no suspension.
  std::map<std::string, std::string> tables_in_doubt_;
  /// See DefinitionsInDoubt::list_statements(). Omits `running_drops_`.
  std::map<filesystem::Inode, std::vector<TableName>> statements_in_doubt_;
  std::set<filesystem::Inode> running_drops_;
  /// The tables of all three, and those that are being reloaded.
  std::set<std::string> pool_tables_;
};

}  // namespace blobpool::clickhouse
