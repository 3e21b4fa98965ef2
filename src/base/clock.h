#pragma once

#include <functional>
#include <memory>

#include "blobpool/task.h"
#include "blobpool/time.h"

namespace blobpool {

/// The time source of one Runtime.
class Clock {
 public:
  virtual ~Clock() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  /// The process's own calendar time. It can jump, so no safety rule may depend on it.
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
  /// Replaces the alarm: calls `callback` on the runtime's executor at `time`, or never if `time`
  /// is kNoDeadline.
  virtual void set_alarm(TimePoint time, std::function<void()> callback) = 0;
};

/// CLOCK_BOOTTIME, which is the time of every system clock. Thread-safe.
TimePoint get_boot_time();
WallTime get_system_wall_time();

std::unique_ptr<Clock> make_system_clock(const Executor& executor);

}  // namespace blobpool
