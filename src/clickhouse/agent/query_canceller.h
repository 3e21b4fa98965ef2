#pragma once

#include <map>

#include "base/runtime.h"
#include "clickhouse/agent/connection.h"
#include "clickhouse/agent/reader_tracker.h"
#include "clickhouse/agent/release_plan.h"

namespace blobpool::clickhouse {

/// Ends the statements that an outage or a damaged blob blocks inside the mount. It cancels them
/// first, so they fail whatever ClickHouse makes of the results of their calls.
class QueryCanceller {
 public:
  QueryCanceller(Runtime& runtime, Connection& connection, filesystem::StallHost& host)
      : runtime_(runtime), connection_(connection), host_(host) {}

  /// Runs until the runtime or the mount stops.
  Task<> serve_stalled_calls();
  /// Returns true once after each cancellation of a refresh of `view`.
  bool take_cancelled_refresh(const TableName& view) {
    return cancelled_refreshes_.erase(view) > 0;
  }
  /// Returns true once after a merge or mutation with a failed call has ended, and at the first
  /// call, because the member's previous process may have failed one.
  bool take_merge_failure() { return std::exchange(has_merge_failure_, false); }

 private:
  /// A merge or mutation with a failed call, which it may have ignored.
  struct FailedMerge {
    /// An attempt that has begun before this time must not publish its part.
    TimePoint failure_time;
    bool is_cleanup_started = false;
  };

  /// `refused_paths` are those that the member's previous process has left in the mount.
  void inherit_failed_merges(const std::set<std::string>& refused_paths);
  Task<Status> release_calls(std::vector<filesystem::StalledCall> calls);
  Task<Result<ServerActivity>> fetch_activity();
  /// Succeeds only if each of the queries is cancelled or has ended.
  Task<Status> cancel_queries(const std::set<std::string>& query_ids);
  /// `activity` was requested at `request_time`.
  void remove_ended_merges(const ServerActivity& activity, TimePoint request_time);
  /// It waits for every database's mutex, which a stalled call can hold.
  Task<> start_cleanup(std::map<std::string, FailedMerge> ended_merges);
  /// Call it before a read fails. Embedded ClickHouse would store that as an empty block in an
  /// uncompressed cache, even in one of size 0. Returns false if the read must wait.
  Task<Result<bool>> abandon_cache_loads();
  /// Returns 0 if it is unknown.
  [[nodiscard]] filesystem::ProcessId find_server_process(const ServerActivity& activity) const;

  Runtime& runtime_;
  Connection& connection_;
  filesystem::StallHost& host_;
  ReaderTracker reader_tracker_{runtime_, connection_, host_};
  /// By the path of the result.
  std::map<std::string, FailedMerge> failed_merges_;
  std::set<TableName> cancelled_refreshes_;
  bool has_interrupted_reads_ = false;
  bool is_starting_cleanup_ = false;
  bool has_merge_failure_ = true;
};

}  // namespace blobpool::clickhouse
