#include "filesystem/commit/commit_window.h"

#include <algorithm>
#include <cmath>

namespace blobpool::filesystem {
namespace {

// Of a commit's duration. Waiting for a whole one would gain nothing.
constexpr double kWindowShare = 0.65;
constexpr Duration kMaxWindow = 80ms;
// Independent callers arrive as often outside the window as inside it.
constexpr double kMinRateRatio = 3;
constexpr double kSmoothingFactor = 0.0625;
// A small part is written in less. A commit waits at most that long for such parts.
constexpr Duration kMaxWriteDuration = 30ms;
// A hedge then costs each caller a quarter of a PUT.
constexpr std::size_t kMinHedgedWaiterCount = 4;
// The hedges after such pauses cost at most one PUT a second.
constexpr Duration kMinHedgedIdleTime = 1s;

}  // namespace

void CommitWindow::record_arrival(TimePoint now) {
  ++(now <= end_time_ ? inside_ : outside_).arrival_count;
  if (missing_count_ > 0) --missing_count_;
}

void CommitWindow::expect_caller(std::function<bool()> is_missing, TimePoint now) {
  std::erase_if(expected_callers_,
                [now](const ExpectedCaller& caller) { return caller.deadline <= now; });
  expected_callers_.emplace_back(std::move(is_missing), now + kMaxWriteDuration);
}

void CommitWindow::expect_lock_holder(std::function<bool()> is_missing, TimePoint deadline) {
  missing_count_ = 0;
  expected_callers_.emplace_back(std::move(is_missing), deadline);
}

TimePoint CommitWindow::update_end(TimePoint ready_time) {
  std::erase_if(expected_callers_, [ready_time](const ExpectedCaller& caller) {
    return caller.deadline <= ready_time || !caller.is_missing();
  });
  TimePoint end = missing_count_ > 0 ? end_time_ : TimePoint::min();
  for (const ExpectedCaller& caller : expected_callers_)
    end = std::max(end, std::min(caller.deadline, ready_time + kMaxWriteDuration));
  return end;
}

void CommitWindow::record_commit(TimePoint start_time, TimePoint now, std::size_t released_count) {
  const double seconds = to_seconds(now - start_time);
  if (commit_seconds_ == 0) {
    commit_seconds_ = seconds;
    outside_ = {};  // No window has preceded these arrivals.
  } else {
    // Only the commit counts, so that an idle period does not lower the rate outside the window.
    outside_.seconds += to_seconds(now - std::clamp(end_time_, start_time, now));
  }
  commit_seconds_ = std::lerp(commit_seconds_, seconds, kSmoothingFactor);
  for (Interval* interval : {&inside_, &outside_}) {
    interval->arrival_count *= 1 - kSmoothingFactor;
    interval->seconds *= 1 - kSmoothingFactor;
  }
  is_open_ = inside_.arrival_count * outside_.seconds >
             kMinRateRatio * outside_.arrival_count * inside_.seconds;
  missing_count_ = is_open_ ? released_count : 0;
  end_time_ = now + std::min(from_seconds(commit_seconds_ * kWindowShare), kMaxWindow);
  inside_.seconds += to_seconds(end_time_ - now);
}

// While the window is open, the latency limits the callers' throughput.
bool CommitWindow::should_hedge(TimePoint now, std::size_t waiter_count) const {
  return waiter_count >= kMinHedgedWaiterCount ||
         (waiter_count > 0 && (is_open_ || now >= end_time_ + kMinHedgedIdleTime));
}

}  // namespace blobpool::filesystem
