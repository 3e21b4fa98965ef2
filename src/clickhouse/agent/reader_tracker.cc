#include "clickhouse/agent/reader_tracker.h"

#include <algorithm>
#include <ranges>

namespace blobpool::clickhouse {
namespace {

// One system call requests an offset at most twice: as read-ahead, and synchronously. The first
// call can have ended before the count was fetched, so only the fourth proves a later system call.
constexpr std::size_t kConclusiveCallCount = 4;
// The repetitions delay the error of the caller.
constexpr std::size_t kMaxAmbiguousCallCount = 12;
// OutageMonitor::check_open() succeeds by itself before this age.
constexpr Duration kMaxOpenDelay = 500ms;

}  // namespace

void ReaderTracker::identify_readers(std::span<const filesystem::StalledCall> calls,
                                     ServerActivity& activity) {
  std::erase_if(candidates_, [&](const auto& entry) {
    return !std::ranges::contains(activity.queries, entry.first, &QueryActivity::id);
  });
  for (const filesystem::StalledCall& call : calls) {
    // The repetition of a damaged read would download the bytes again.
    if (call.kind == filesystem::StallKind::read && call.error_number == EAGAIN)
      identify_reader(call, activity);
    if (call.kind != filesystem::StallKind::lookup || !call.follows_release ||
        call.age >= kMaxOpenDelay)
      continue;
    // The mount delays the open after a failed read. To fail it would cancel the excluded queries.
    for (const auto& threads : std::views::values(candidates_)) {
      if (threads.contains(call.thread) && threads.at(call.thread).is_excluded)
        activity.ambiguous_call_ids.insert(call.id);
    }
  }
}

bool ReaderTracker::Candidate::record_call(const filesystem::StalledCall& call,
                                           std::uint32_t new_read_count) {
  if (read_count != new_read_count)
    *this = {.read_count = new_read_count, .has_changed = call_count > 0};
  if (!call.read_offset || read_count == 0 || is_excluded) return false;
  std::set<std::uint64_t>& ids = call_ids[{call.path, *call.read_offset}];
  if (ids.insert(call.id).second) ++call_count;
  return ids.size() >= kConclusiveCallCount;
}

void ReaderTracker::identify_reader(const filesystem::StalledCall& call, ServerActivity& activity) {
  auto queries = activity.queries | std::views::filter([&](const QueryActivity& query) {
                   return !query.is_own && std::ranges::contains(query.threads, call.thread);
                 });
  std::set<std::string> idle_query_ids;
  bool has_counted_repetition = false;
  for (const QueryActivity& query : queries) {
    Candidate& candidate = candidates_[query.id][call.thread];
    if (candidate.record_call(call, query.read_count)) {
      idle_query_ids.insert(query.id);
    } else if (candidate.has_changed && !candidate.is_excluded) {
      has_counted_repetition = true;
    }
  }
  const bool is_thread_shared = std::ranges::distance(queries) > 1;
  for (QueryActivity& query : queries) {
    Candidate& candidate = candidates_[query.id][call.thread];
    if (has_counted_repetition && idle_query_ids.contains(query.id)) candidate.is_excluded = true;
    if (candidate.is_excluded) {
      query.unrelated_call_ids.insert(call.id);
    } else if (is_thread_shared && call.read_offset && query.read_count != 0 &&
               !query.is_cancelled && !candidate.has_changed &&
               candidate.call_count < kMaxAmbiguousCallCount) {
      activity.ambiguous_call_ids.insert(call.id);
    }
  }
}

}  // namespace blobpool::clickhouse
