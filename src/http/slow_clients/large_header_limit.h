#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "base/shared_semaphore.h"
#include "http/connection.h"

namespace blobpool::http {

/// Bounds the memory of large request headers. Above the limit of incomplete ones it closes the
/// oldest such connection, so that stalled clients never exclude others. Thread-safe.
class LargeHeaderLimit {
 public:
  static constexpr std::size_t kMaxConnectionCount = 64;

  void add_connection(std::shared_ptr<Connection> connection);
  void remove_connection(const std::shared_ptr<Connection>& connection);
  /// Accounts for a complete header while its request runs. Returns null above the limit.
  SharedSemaphore::Permit try_acquire_memory(std::size_t size) { return memory_.try_acquire(size); }

 private:
  SharedSemaphore memory_{16 * kMiB};
  std::mutex mutex_;
  std::deque<std::shared_ptr<Connection>> connections_;
};

}  // namespace blobpool::http
