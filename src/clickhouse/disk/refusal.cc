#include "clickhouse/disk/refusal.h"

#include <deque>
#include <mutex>

#include "base/clock.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::size_t kMaxRefusalCount = 256;

struct RefusalHistory {
  std::mutex mutex;
  /// Newest first.
  std::deque<std::pair<TimePoint, Refusal>> entries;
};

RefusalHistory& get_history() {
  static RefusalHistory history;
  return history;
}

}  // namespace

void record_refusal(Refusal refusal) {
  log_event(LogLevel::error, "clickhouse_write_refused", "{}", refusal.reason);
  auto& [mutex, entries] = get_history();
  const std::scoped_lock lock(mutex);
  entries.emplace_front(get_boot_time(), std::move(refusal));
  if (entries.size() > kMaxRefusalCount) entries.pop_back();
}

std::vector<Refusal> list_refusals(TimePoint start_time) {
  auto& [mutex, entries] = get_history();
  const std::scoped_lock lock(mutex);
  std::vector<Refusal> refusals;
  for (const auto& [time, refusal] : entries) {
    if (time >= start_time) refusals.push_back(refusal);
  }
  return refusals;
}

}  // namespace blobpool::clickhouse
