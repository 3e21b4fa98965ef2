#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>

#include "blobpool/task.h"
#include "blobpool/time.h"

namespace blobpool {

/// A weighted semaphore for tasks on several threads. It serves waiters in arrival order, and a
/// request above a non-zero capacity alone.
class SharedSemaphore {
  struct Releaser {
    std::uint64_t units;
    void operator()(SharedSemaphore* semaphore) const;
  };

 public:
  /// Returns its units on destruction.
  using Permit = std::unique_ptr<SharedSemaphore, Releaser>;

  explicit SharedSemaphore(std::uint64_t capacity) : capacity_(capacity) {}

  /// Both return null on failure.
  Permit try_acquire(std::uint64_t units);
  Task<Permit> acquire(std::uint64_t units, Duration timeout = Duration::max());

 private:
  struct Waiter;

  /// Both require `mutex_`.
  Permit take_units(std::uint64_t units);
  void serve_waiters();

  std::mutex mutex_;
  const std::uint64_t capacity_;
  std::uint64_t used_units_ = 0;
  std::list<Waiter*> waiters_;
};

}  // namespace blobpool
