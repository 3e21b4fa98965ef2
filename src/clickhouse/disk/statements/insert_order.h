#pragma once

#include <set>
#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// Recovery numbers the inserts that were committed under their staging names in the order of those
/// commits. ReplacingMergeTree keeps the row with the highest block number, so the rename of an
/// insert can be deferred only if ClickHouse has numbered it in that order too.
class InsertOrder {
 public:
  explicit InsertOrder(const filesystem::PolicyContext& context)
      : runtime_(context.runtime),
        wait_for_commits_(context.wait_for_commits),
        changed_(runtime_),
        tables_(context.journal, "insert_order") {}

  /// Makes later inserts wait for a committed one.
  void add_insert(const Node& insert);
  /// Delays the reply to a committed insert until ClickHouse has numbered the earlier ones. This
  /// only saves commits, so it has a timeout.
  Task<> wait_for_predecessors(NodePointer insert);
  /// Returns the durability of the rename of a committed insert.
  Durability observe_publication(const Node& insert);
  void observe_removal(const Node& insert);
  void reset_table(const Node& directory) { tables_.erase(directory.inode); }

 private:
  /// An insert is identified by the time of its commit.
  struct Table {
    std::set<filesystem::FileTime> unpublished;
    filesystem::FileTime last_published;
  };

  Runtime& runtime_;
  filesystem::CommitBarrier wait_for_commits_;
  Condition changed_;
  JournaledMap<Inode, Table> tables_;
};

/// The name under which the insert with `staging_name` is published as `block`.
std::string make_inserted_part_name(std::string_view staging_name, std::uint64_t block);

/// Publishes those of `parts` that were committed under their staging names. Their statements may
/// have been acknowledged. Inserts get block numbers above every block and mutation. The result of
/// a mutation is dropped if its source is gone. So is one without a step, which an earlier release
/// may have stored incompletely. ClickHouse then computes it again.
void publish_committed_parts(Runtime& runtime, Tree& tree, std::vector<NodePointer> parts);

}  // namespace blobpool::clickhouse
