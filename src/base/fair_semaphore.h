#pragma once

#include <absl/container/node_hash_map.h>

#include <string>

#include "base/concurrency.h"

namespace blobpool {

/// A weighted semaphore that serves keys in rotation, and the waiters of one key in arrival order.
///
/// Requests for at most `quantum` units per key compete for the capacity, and no more than that are
/// granted per pass through the executor's queue. A key's backlog therefore stays in this queue,
/// whether the units or the thread are scarce.
class FairSemaphore {
 public:
  FairSemaphore(Runtime& runtime, std::uint64_t capacity, std::uint64_t quantum)
      : runtime_(runtime), units_(runtime, capacity), quantum_(quantum) {}

  /// Returns nullopt at `deadline`. `key` must outlive the call.
  Task<std::optional<Semaphore::Permit>> acquire(std::string_view key, std::uint64_t units,
                                                 TimePoint deadline);
  /// Fails if `key` has a waiter.
  std::optional<Semaphore::Permit> try_acquire(std::string_view key, std::uint64_t units);

  [[nodiscard]] std::uint64_t get_used_units() const { return units_.get_used_units(); }
  [[nodiscard]] std::size_t get_waiter_count() const { return waiter_count_; }
  [[nodiscard]] std::size_t get_waiter_count(std::string_view key) const;

 private:
  struct KeyQueue {
    KeyQueue(Runtime& runtime, std::uint64_t quantum) : gate(runtime, quantum) {}
    Semaphore gate;
    std::size_t waiter_count = 0;
  };

  Runtime& runtime_;
  Semaphore units_;
  std::uint64_t quantum_;
  absl::node_hash_map<std::string, KeyQueue> queues_;
  std::size_t waiter_count_ = 0;
};

}  // namespace blobpool
