#pragma once

#include <map>

#include "clickhouse/disk/statements/engine_process.h"
#include "clickhouse/disk/statements/running_statement.h"
#include "clickhouse/disk/statements/staging_name.h"

namespace blobpool::clickhouse {

/// REPLACE PARTITION publishes its new parts, and then stages a covering part, all under the
/// table's parts lock. ATTACH PARTITION FROM makes the same calls, and ends after the new parts.
///
/// So the new parts must be durable at once, and the transaction of a REPLACE must also drop the
/// old parts. The first rename fails unless the statement and those parts are known.
class Replacements {
 public:
  Replacements(Journal& journal, Tree& tree, const EngineProcess& engine, QueryRunner run_query)
      : tree_(tree),
        engine_(engine),
        run_query_(std::move(run_query)),
        counters_(journal, "block_counters") {}

  /// Call it for each new entry of a table's directory.
  void observe_creation(const Node& entry, ThreadId thread);
  /// Call it before `thread` renames a part that it has staged as `tmp_replace_from_*` to `name`.
  Task<FileStatus> admit_publication(NodePointer directory, PartName name, ThreadId thread);
  /// Call it for each published part or mutation.
  void observe_publication(Node& entry, const StagingName& staging, ThreadId thread);
  /// Call it when ClickHouse loads or removes the table.
  void reset_table(const Node& directory) { counters_.erase(directory.inode); }

 private:
  /// A statement that has staged parts, and has not published the last one.
  struct Statement {
    /// The ranges of block numbers that have been skipped since, as their end by their start. A
    /// REPLACE reserves a number then, and replaces the parts below it.
    std::map<std::uint64_t, std::uint64_t> gaps;
    /// Covers the parts that an admitted REPLACE drops.
    std::optional<PartName> replaced_range;
  };
  struct BlockCounter {
    std::uint64_t last_block = 0;
    std::map<ThreadId, Statement> statements;

    void record_block(std::uint64_t block);
  };

  Tree& tree_;
  const EngineProcess& engine_;
  QueryRunner run_query_;
  /// By the inode of the table's directory.
  JournaledMap<Inode, BlockCounter> counters_;
};

}  // namespace blobpool::clickhouse
