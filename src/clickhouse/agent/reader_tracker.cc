#include "clickhouse/agent/reader_tracker.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/concurrency.h"
#include "base/errors.h"

namespace blobpool::clickhouse {
namespace {

using filesystem::StalledCall;
using filesystem::ThreadId;

constexpr Duration kSignalPollInterval = 1ms;
constexpr Duration kRetryDelay = 20ms;
// After a longer gap between stalled reads of its page, a thread may have got that page.
constexpr Duration kMaxStallGap = 2s;

// A SELECT from system.processes is exempt from max_concurrent_queries. A thread that has not
// handled the signal within the timeout has no trace, and gets another attempt. The timeout is
// short because a thread misses any if another locks the page between two of its requests.
constexpr std::string_view kThreadListing = R"(SELECT reader.1, hex(reader.2) FROM system.processes
ARRAY JOIN (SELECT groupArray((thread_id, query_id)) FROM system.stack_trace
  WHERE thread_id IN ({}) AND notEmpty(trace)) AS reader
WHERE query_id = queryID()
SETTINGS storage_system_stack_trace_pipe_read_timeout_ms = 40 FORMAT TSV)";

bool is_same_read(const StalledCall& first, const StalledCall& second) {
  return first.read_offset && first.read_offset == second.read_offset && first.path == second.path;
}

std::set<std::string> list_candidate_ids(ThreadId thread, const ServerActivity& activity) {
  std::set<std::string> query_ids;
  for (const QueryActivity& query : activity.queries) {
    if (std::ranges::contains(query.threads, thread)) query_ids.insert(query.id);
  }
  return query_ids;
}

}  // namespace

Task<Status> ReaderTracker::identify_readers(std::vector<StalledCall> reads,
                                             const ServerActivity& activity,
                                             std::set<std::string> refused_paths) {
  // By the host's thread ID.
  std::map<ThreadId, ThreadId> server_threads;
  for (const StalledCall& read : reads) {
    server_threads[read.thread] = host_.find_namespace_thread(read.thread);
    record_request(server_threads.at(read.thread), read);
  }
  const Future<Result<std::string>> output(runtime_);
  runtime_.spawn(
      [this, output,
       statement = fmt::format(kThreadListing,
                               fmt::join(std::views::values(server_threads), ", "))]() -> Task<> {
        output.set_value(co_await connection_.run_statement(statement));
      });
  // An earlier interruption would let another thread lock the page, and delay the handler.
  while (!co_await output.wait(runtime_.get_time() + kSignalPollInterval)) {
    CO_ASSIGN_OR_RETURN(const std::vector<StalledCall> calls,
                        co_await host_.poll_stalled_calls(0s));
    std::vector<filesystem::CallRelease> interruptions;
    for (const StalledCall& call : calls) {
      const auto thread = server_threads.find(call.thread);
      if (thread == server_threads.end() || call.kind != filesystem::StallKind::read ||
          call.path != last_requests_.at(thread->second).call.path ||
          !host_.has_real_time_signal(call.thread))
        continue;
      record_request(thread->second, call);
      interruptions.push_back({call.id, filesystem::make_errno(EINTR)});
    }
    if (!interruptions.empty())
      CO_RETURN_IF_ERROR(co_await host_.release_calls(std::move(interruptions), refused_paths));
  }
  // Also without a signal, the reads that are queued behind these need their pages.
  std::vector<filesystem::CallRelease> interruptions;
  interruptions.reserve(reads.size());
  for (const StalledCall& read : reads)
    interruptions.push_back({read.id, filesystem::make_errno(EINTR)});
  CO_RETURN_IF_ERROR(co_await host_.release_calls(std::move(interruptions), refused_paths));

  CO_RETURN_IF_ERROR(output.get_value());
  CO_ASSIGN_OR_RETURN(const auto rows, (parse_rows<ThreadId, HexField>(*output.get_value())));
  for (const auto& [thread, query_id] : rows) {
    if (const auto request = last_requests_.find(thread); request != last_requests_.end())
      readers_[thread] = {request->second, list_candidate_ids(thread, activity), query_id.value,
                          runtime_.get_time()};
  }
  if (rows.empty()) co_await runtime_.sleep_for(kRetryDelay);
  co_return Status();
}

void ReaderTracker::add_reader_ids(std::span<const StalledCall> calls, ServerActivity& activity) {
  const TimePoint now = runtime_.get_time();
  // The interrupted request can have been read-ahead, which does not block its thread.
  std::erase_if(readers_, [&](const auto& entry) {
    return now > entry.second.stall_time + kMaxStallGap ||
           list_candidate_ids(entry.first, activity) != entry.second.candidate_ids;
  });
  std::erase_if(last_requests_, [&](const auto& entry) {
    return list_candidate_ids(entry.first, activity).empty();
  });
  for (const StalledCall& call : calls) {
    if (call.kind != filesystem::StallKind::read) continue;
    record_request(call.thread, call);
    for (auto& [thread, reader] : readers_) {
      if (!is_same_read(call, reader.request.call)) continue;
      reader.stall_time = now;
      if (thread == call.thread) activity.reader_ids[call.id] = reader.query_id;
      if (reader.request.is_repeated) activity.queued_query_ids[call.id].insert(reader.query_id);
    }
  }
}

void ReaderTracker::record_request(ThreadId thread, const StalledCall& call) {
  Request& request = last_requests_[thread];
  if (request.call.id != call.id) request = {call, is_same_read(call, request.call)};
}

}  // namespace blobpool::clickhouse
