#pragma once

#include <map>

#include "gc/index/mark_output.h"
#include "refs/runs/record_scanner.h"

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
  /// The pack, offset and length of each extent.
  using RunLocation = std::vector<std::tuple<ContentKey, std::uint32_t, std::uint32_t>>;
  struct SharedRun {
    RefRun run;
    /// One of the members that use it.
    std::string member_name;
    std::int32_t use_count = 0;
  };

  Task<Status> mark_run(RecordScanner scanner, std::int32_t use_count);

  Job& job_;
  MarkOutput output_;
  /// By the locations of their leaves, so that the runs of one pack are adjacent. An index node
  /// identifies no run: those of two runs with the same part names can be equal.
  std::map<RunLocation, SharedRun> runs_;
};

}  // namespace blobpool::gc
