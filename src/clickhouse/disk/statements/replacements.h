#pragma once

#include <map>
#include "clickhouse/disk/statements/engine_process.h"
#include "clickhouse/disk/statements/staging_name.h"

namespace blobpool::clickhouse {

/// REPLACE PARTITION publishes its new parts, and then stages a covering part, all under the
/// table's parts lock. ATTACH PARTITION FROM makes the same calls, and ends after the new parts.
///
/// So the new parts must be durable at once. If a covering part can follow, they are *provisional*,
/// which hides them from followers, until there is evidence of the statement's outcome.
class Replacements {
 public:
  Replacements(Runtime& runtime, Tree& tree, const EngineProcess& engine)
      : runtime_(runtime), tree_(tree), engine_(engine) {}

  /// Call it for each new entry of a table's directory.
  void observe_creation(const Node& entry, ThreadId thread);
  /// Call it for each published part or mutation.
  void observe_publication(Node& entry, const StagingName& staging, ThreadId thread);
  /// Call it before the rename of a provisional part returns.
  void observe_reply(const Node& part);
  void observe_listing(const Node& directory, ThreadId thread);
  /// Call it when ClickHouse loads or removes the table.
  void reset_table(const Node& directory);
  [[nodiscard]] bool has_open_statement(ThreadId thread) const;

 private:
  struct Statement {
    ThreadId thread = 0;
    PartName first_part;
    std::vector<Inode> parts;
    /// Its thread has received the result of its last rename, and may have acknowledged it.
    bool has_reply = false;
    int listing_count = 0;
  };
  /// Only REPLACE PARTITION reserves a block number, between its staging and its publication.
  struct BlockCounter {
    std::uint64_t last_block = 0;
    /// Whether a number has been skipped since each thread staged its last part.
    std::map<ThreadId, bool> has_gap_by_thread;
  };

  void end_statement(Inode directory);
  /// Reverts the statement unless it may have been acknowledged.
  void end_interrupted_statement(Inode directory);
  Task<> watch_thread(Inode directory, ThreadId thread);

  Runtime& runtime_;
  Tree& tree_;
  const EngineProcess& engine_;
  /// Both are by the inode of the table's directory.
  std::map<Inode, BlockCounter> counters_;
  std::map<Inode, Statement> statements_;
};

}  // namespace blobpool::clickhouse
