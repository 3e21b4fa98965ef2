#pragma once

#include <map>

#include "gc/index/mark_output.h"

namespace blobpool::gc {

/// Counts the refs of stored tables. A table is the sum of its runs, so a run that many members and
/// snapshots share is read once, and its records are multiplied.
class RunMarker {
 public:
  RunMarker(Job& job, MarkOutput output) : job_(job), output_(output) {}

  void add_tables(const std::string& member_name, const TableDirectory& directory);
  /// Reads the runs of all added tables.
  Task<Status> mark_runs();

 private:
  struct SharedRun {
    RefRun run;
    /// One of the members that use it.
    std::string member_name;
    std::int32_t use_count = 0;
  };

  Task<Status> mark_slice(std::span<const SharedRun> runs);

  Job& job_;
  MarkOutput output_;
  /// By the location of their index nodes, so that the runs of one pack are adjacent.
  std::map<std::pair<ContentKey, std::uint32_t>, SharedRun> runs_;
};

}  // namespace blobpool::gc
