#pragma once

#include <map>
#include "clickhouse/disk/statements/engine_process.h"
#include "clickhouse/disk/statements/running_statement.h"
#include "clickhouse/disk/statements/staging_name.h"

namespace blobpool::clickhouse {

/// REPLACE PARTITION publishes its new parts, and then stages a covering part, all under the
/// table's parts lock. ATTACH PARTITION FROM makes the same calls, and ends after the new parts.
///
/// So the new parts must be durable at once. If ClickHouse says that it runs a REPLACE, their
/// transaction also drops the old parts. If it cannot be asked, and a covering part can follow,
/// they are *provisional*, which hides them from followers, until there is evidence of the outcome.
class Replacements {
 public:
  Replacements(Runtime& runtime, Journal& journal, Tree& tree, const EngineProcess& engine,
               QueryRunner run_query);

  /// Call it for each new entry of a table's directory.
  void observe_creation(const Node& entry, ThreadId thread);
  /// Call it before each rename of a part.
  Task<> prepare_publication(Inode directory, ThreadId thread);
  /// Call it for each published part or mutation.
  void observe_publication(Node& entry, const StagingName& staging, ThreadId thread);
  /// Call it before the rename of a provisional part returns.
  void observe_reply(const Node& part);
  void observe_open(Node& node, ThreadId thread);
  /// Call it when ClickHouse loads or removes the table.
  void reset_table(const Node& directory);
  [[nodiscard]] bool has_open_statement(ThreadId thread) const;

 private:
  struct Statement {
    ThreadId thread = 0;
    PartName first_part;
    /// Covers the parts that the statement replaces, if those are known.
    std::optional<PartName> replaced_range;
    std::vector<Inode> parts;
    /// Its thread has received the result of its last rename, and may have acknowledged it.
    bool has_reply = false;
    int listing_count = 0;
  };
  /// What is known about a statement that has staged parts, and has published none.
  struct Staging {
    CopyCommand command = CopyCommand::unknown;
    /// The start of each range of block numbers that has been skipped since. A REPLACE reserves a
    /// number then, and replaces the parts below it.
    std::vector<std::uint64_t> gaps;
  };
  struct BlockCounter {
    std::uint64_t last_block = 0;
    std::map<ThreadId, Staging> stagings;
  };

  void begin_statement(const Node& directory, const PartName& first_part, const Staging& staging,
                       ThreadId thread);
  void end_statement(Inode directory);
  /// Reverts the statement unless it may have been acknowledged.
  void end_interrupted_statement(Inode directory);
  /// Ends the statement if ClickHouse no longer runs it, so that no covering part can follow.
  Task<> end_finished_statement(Inode directory);
  Task<> watch_thread(Inode directory, ThreadId thread);

  Runtime& runtime_;
  Tree& tree_;
  const EngineProcess& engine_;
  QueryRunner run_query_;
  /// Both are by the inode of the table's directory.
  JournaledMap<Inode, BlockCounter> counters_;
  JournaledMap<Inode, Statement> statements_;
};

}  // namespace blobpool::clickhouse
