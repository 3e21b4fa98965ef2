#pragma once

#include "clickhouse/disk/table_guard.h"
#include "clickhouse/sql/rename_pairs.h"

namespace blobpool::clickhouse {

/// The CREATE, ALTER, RENAME, EXCHANGE and DROP statements whose commits were abandoned. Each is
/// one rename of a definition, which the tree has and ClickHouse lacks.
///
/// Until the agent has brought ClickHouse up to date, a lookup of either name finds a *stub* with
/// the previous definition, and neither can be renamed. The agent then *replays* the statement, and
/// that rename succeeds without a further change.
class DefinitionsInDoubt {
 public:
  DefinitionsInDoubt(const filesystem::PolicyContext& context, const DiskLayout& layout,
                     TableGuard& tables)
      : journal_(context.journal),
        tree_(context.tree),
        find_process_(context.find_process),
        layout_(layout),
        tables_(tables) {}

  // These implement the hooks of Policy.
  void observe_rename(const CompletedRename& rename);
  [[nodiscard]] bool can_abandon_commit(const Node& definition) const;
  /// `remaining_pairs` are those of the same RENAME or EXCHANGE.
  void abandon_commit(const Node& definition, ThreadId thread,
                      std::vector<RenamePair> remaining_pairs);
  Node* find_entry(const Node& directory, std::string_view name);
  FileStatus intercept_rename(const filesystem::EntryName& source,
                              const filesystem::EntryName& target);

  /// Returns the tables outside local databases that each statement names, by the statement's ID.
  std::map<Inode, std::vector<TableName>> list_statements();
  /// Requires that the commit has succeeded. Returns the SQL of the replay, which has an effect
  /// only once. It is empty for an ALTER, whose table is reloaded instead.
  std::string begin_replay(Inode id);
  /// Requires that no replay is running.
  void remove_statement(Inode id);

 private:
  enum class Kind : std::uint8_t { create, alter, rename, exchange, drop };
  enum class Stage : std::uint8_t { pending, replayable, replayed };
  struct Rename {
    filesystem::EntryName source;
    filesystem::EntryName target;
    Kind kind = Kind::create;
  };
  struct Statement {
    Rename rename;
    ProcessId process = 0;
    /// The definition that the rename has moved.
    std::string text;
    std::vector<RenamePair> remaining_pairs;
    Stage stage = Stage::pending;
  };

  [[nodiscard]] Node* find_node(const filesystem::EntryName& entry) const;
  /// Returns nullopt unless `entry` is the definition of a table.
  [[nodiscard]] std::optional<TableName> find_name(const filesystem::EntryName& entry) const;
  [[nodiscard]] bool is_recoverable(const Node& definition, const Rename& rename) const;
  /// Without `previous`, the name looks absent.
  void add_stub(const filesystem::EntryName& entry, const Node* previous);
  void remove_stubs(const Rename& rename);
  void remove_statements_of_exited_processes();

  Journal& journal_;
  Tree& tree_;
  ProcessFinder find_process_;
  const DiskLayout& layout_;
  TableGuard& tables_;
  /// By the target's directory, which the kernel locks until the reply.
  JournaledMap<Inode, Rename> last_renames_{journal_, "definition_renames"};
  /// By the definition's inode.
  JournaledMap<Inode, Statement> statements_{journal_, "definitions_in_doubt"};
};

}  // namespace blobpool::clickhouse
