#pragma once

#include <map>

#include "base/runtime.h"
#include "clickhouse/agent/connection.h"
#include "clickhouse/agent/release_plan.h"

namespace blobpool::clickhouse {

/// Finds the query of a stalled read. system.processes lists every thread that a query has ever
/// used. system.stack_trace has a thread's current query, which a signal handler reports. So this
/// class ends the read with EINTR while that signal is pending, and ClickHouse then repeats it.
class ReaderTracker {
 public:
  ReaderTracker(Runtime& runtime, Connection& connection, filesystem::StallHost& host)
      : runtime_(runtime), connection_(connection), host_(host) {}

  /// Interrupts `reads`, which have the host's thread IDs. `activity` was fetched after them.
  /// `refused_paths` are passed to StallHost::release_calls().
  Task<Status> identify_readers(std::vector<filesystem::StalledCall> reads,
                                const ServerActivity& activity,
                                std::set<std::string> refused_paths);
  /// Sets `reader_ids` and `queued_query_ids` of `activity`. `calls` have ClickHouse's thread IDs.
  void add_reader_ids(std::span<const filesystem::StalledCall> calls, ServerActivity& activity);
  /// Call it before a call of ClickHouse's `thread` fails, which lets it work for another query.
  void remove_reader(filesystem::ThreadId thread) {
    readers_.erase(thread);
    last_requests_.erase(thread);
  }

 private:
  struct Request {
    filesystem::StalledCall call;
    /// Its thread has requested the same offset before, so it is no read-ahead.
    bool is_repeated = false;
  };
  /// A thread stays in its query until its read succeeds or fails.
  struct Reader {
    Request request;
    /// The queries that listed the thread before the identification.
    std::set<std::string> candidate_ids;
    std::string query_id;
    /// When any thread's read of that offset was last seen stalled.
    TimePoint stall_time;
  };

  void record_request(filesystem::ThreadId thread, const filesystem::StalledCall& call);

  Runtime& runtime_;
  Connection& connection_;
  filesystem::StallHost& host_;
  /// Both by ClickHouse's thread ID.
  std::map<filesystem::ThreadId, Request> last_requests_;
  std::map<filesystem::ThreadId, Reader> readers_;
};

}  // namespace blobpool::clickhouse
