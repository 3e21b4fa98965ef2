#pragma once

#include <map>

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// An INSERT writes a part for each partition, and then closes and publishes one after another.
/// This finds the parts that can share the commit of the first. It only saves commits, so it is not
/// journaled.
class StagedInserts {
 public:
  void add_insert(const Node& insert, ThreadId thread) { creators_[insert.inode] = thread; }
  void remove_insert(const Node& insert) { creators_.erase(insert.inode); }

  /// Returns the complete parts that the creator of `insert` has staged after it, in that order.
  /// `caller` is a thread that is writing no part.
  [[nodiscard]] std::vector<NodePointer> list_successors(const Node& insert, ThreadId caller) const;
  /// Returns those that have been committed.
  [[nodiscard]] std::vector<NodePointer> list_committed_successors(const Node& insert) const;
  [[nodiscard]] std::vector<ThreadId> list_creators(const Node& directory) const;

 private:
  [[nodiscard]] std::vector<NodePointer> list_later_inserts(const Node& insert) const;

  std::map<Inode, ThreadId> creators_;
};

}  // namespace blobpool::clickhouse
