#pragma once

#include <chrono>

namespace blobpool {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

/// A point on a process's monotonic clock, which keeps running during a suspend.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// Calendar time. The protocol compares only values that come from the store's clock.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace blobpool
