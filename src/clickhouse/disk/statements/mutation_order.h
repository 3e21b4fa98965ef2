#pragma once

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// ClickHouse synchronizes a mutation's file, numbers it, renames it, and only then registers it,
/// without a lock. It skips a mutation that it registers after it has applied a later one, and the
/// rename's commit makes that likely. So one mutation per table passes from its fsync to its
/// registration, which shows when ClickHouse starts to apply it.
class MutationOrder {
 public:
  MutationOrder(Runtime& runtime, Journal& journal, Tree& tree);

  /// Call it before the fsync of `tmp_mutation_N.txt` returns.
  Task<> acquire_lock(NodePointer file);
  /// The holder of the table's lock waits for a commit, so the lock does not expire.
  void extend_lock(const Node& directory, Inode holder);
  /// Call it when the last call of the mutation in `file` returns.
  void observe_reply(const Node& file);
  void observe_mutated_part(const Node& directory, std::uint64_t mutation_number);
  void release_lock(const Node& directory, Inode holder);
  /// Returns 0 if there is none.
  [[nodiscard]] Inode find_holder(const Node& directory) const;

 private:
  struct Lock {
    Inode holder = 0;
    TimePoint expires_at;
    bool has_reply = false;
  };

  Task<> release_unapplied_mutation(Inode directory, Inode holder);

  Runtime& runtime_;
  Tree& tree_;
  Condition released_;
  JournaledMap<Inode, Lock> locks_;
};

/// Fails with EAGAIN if `directory` has a later mutation than `number`, as it can after a lock has
/// expired.
FileStatus check_mutation_number(const Node& directory, std::uint64_t number);

}  // namespace blobpool::clickhouse
