#pragma once

#include <map>
#include <tuple>

#include "clickhouse/agent/release_plan.h"

namespace blobpool::clickhouse {

/// Finds the queries that have used the thread of a stalled read only earlier.
///
/// ClickHouse repeats a read after EINTR, and first increments the `read_count` of its query. So a
/// query whose count stays the same across a repetition is not the caller.
class ReaderTracker {
 public:
  /// Sets the unrelated and the ambiguous calls of `activity`, which was fetched after `calls`.
  void identify_readers(std::span<const filesystem::StalledCall> calls, ServerActivity& activity);

 private:
  /// A query and one of its threads.
  struct Candidate {
    std::uint32_t read_count = 0;
    /// The thread's reads since the query has had `read_count`, by path and offset.
    std::map<std::pair<std::string, std::uint64_t>, std::set<std::uint64_t>> call_ids;
    std::size_t call_count = 0;
    bool has_changed = false;
    bool is_excluded = false;

    /// Returns true if `call` is a conclusive repetition without a change of `read_count`.
    bool record_call(const filesystem::StalledCall& call, std::uint32_t new_read_count);
  };

  void identify_reader(const filesystem::StalledCall& call, ServerActivity& activity);

  /// By query ID.
  std::map<std::string, std::map<filesystem::ThreadId, Candidate>> candidates_;
};

}  // namespace blobpool::clickhouse
