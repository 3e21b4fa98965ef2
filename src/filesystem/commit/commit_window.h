#pragma once

#include <cstddef>

#include "blobpool/time.h"

namespace blobpool::filesystem {

/// Decides how long a commit waits for the callers that the previous one has released.
///
/// Clients that write in a loop otherwise form two groups which take turns, so that each waits for
/// two commits. Independent clients gain nothing from waiting, so the window is open only while
/// calls arrive much more often within it. journal/mount.md has the figures.
class CommitWindow {
 public:
  void record_arrival(TimePoint now);
  void record_commit(TimePoint start_time, TimePoint now, std::size_t released_count);

  /// The next commit should not begin earlier.
  [[nodiscard]] TimePoint get_end() const {
    return missing_count_ > 0 ? end_time_ : TimePoint::min();
  }
  /// Whether the latency of a commit that starts `now` is worth a second PUT. It is not for a few
  /// independent callers in a steady stream (journal/insert-commits.md).
  [[nodiscard]] bool should_hedge(TimePoint now, std::size_t waiter_count) const;

 private:
  /// Sums that decay with each commit.
  struct Interval {
    double arrival_count = 0;
    double seconds = 0;
  };

  Interval inside_;
  Interval outside_;
  /// A moving average.
  double commit_seconds_ = 0;
  TimePoint end_time_ = TimePoint::min();
  std::size_t missing_count_ = 0;
  bool is_open_ = false;
};

}  // namespace blobpool::filesystem
