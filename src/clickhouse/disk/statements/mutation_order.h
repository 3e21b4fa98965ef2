#pragma once

#include <set>
#include "clickhouse/disk/statements/engine_process.h"
#include "clickhouse/disk/statements/running_statement.h"

namespace blobpool::clickhouse {

/// ClickHouse synchronizes a mutation's file, numbers it, renames it, and only then registers it,
/// without a lock. It skips a mutation that it registers after it has applied a later one, and the
/// rename's commit makes that likely. So a table has one lock, which a mutation holds from its
/// fsync until there is evidence of its registration. A timeout can only fail a statement, and does
/// not expire while ClickHouse lists the holder's statement as running.
class MutationOrder {
 public:
  MutationOrder(Runtime& runtime, Journal& journal, Tree& tree, const EngineProcess& engine,
                QueryRunner run_query)
      : runtime_(runtime),
        tree_(tree),
        engine_(engine),
        run_query_(std::move(run_query)),
        changed_(runtime),
        locks_(journal, "mutation_locks") {}

  /// Call it when `thread` creates `file`, which is `tmp_mutation_N.txt`.
  void observe_creation(const Node& file, ThreadId thread);
  /// Call it before the fsync of that file returns. It returns without the lock after a timeout.
  Task<> acquire_lock(NodePointer file);
  /// Call it before `thread` gives `file` its `number`. Fails with EAGAIN if ClickHouse could skip
  /// this mutation or the previous one.
  FileStatus admit_mutation(const Node& file, std::uint64_t number, ThreadId thread);
  void observe_mutated_part(const Node& directory, std::uint64_t mutation_number);
  void release_lock(Inode directory, Inode holder);
  /// Call it when ClickHouse loads or removes the table.
  void reset_table(const Node& directory);

 private:
  struct Lock {
    Inode holder = 0;
    /// 0 until the holder is admitted. From then on the lock does not expire.
    std::uint64_t number = 0;
    ThreadId thread = 0;

    bool operator==(const Lock&) const = default;
  };

  /// Returns a lock without a holder if there is none.
  [[nodiscard]] Lock get_lock(Inode directory) const;
  Task<> check_registration(NodePointer directory, Lock lock, NodePointer waiter);

  Runtime& runtime_;
  Tree& tree_;
  const EngineProcess& engine_;
  QueryRunner run_query_;
  Condition changed_;
  /// By the inode of the table's directory.
  JournaledMap<Inode, Lock> locks_;
  /// The directories for which check_registration() is running.
  std::set<Inode> checked_directories_;
  /// By the inode of a file that has yet to acquire the lock.
  std::map<Inode, ThreadId> creators_;
  /// By the inode of the table's directory: when the holder's statement was last seen running.
  std::map<Inode, TimePoint> progress_times_;
  std::size_t waiter_count_ = 0;
};

}  // namespace blobpool::clickhouse
