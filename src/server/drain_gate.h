#pragma once

#include <condition_variable>
#include <cstddef>
#include <memory>
#include <mutex>

#include "blobpool/time.h"

namespace blobpool::server {

/// Counts pending requests, so that a shutdown can wait for them. Thread-safe.
class DrainGate {
 public:
  /// The request is pending while a copy lives, which must not outlive the gate.
  using Ticket = std::shared_ptr<void>;

  /// Returns null once the gate is closed.
  Ticket admit_request();
  void close();
  [[nodiscard]] bool is_closed() const;
  /// Blocks until no request is pending. Returns false after `timeout`.
  bool wait_until_drained(Duration timeout);

 private:
  mutable std::mutex mutex_;
  std::condition_variable request_ended_;
  std::size_t pending_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace blobpool::server
