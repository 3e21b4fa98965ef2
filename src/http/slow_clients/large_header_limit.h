#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "http/connection.h"

namespace blobpool::http {

/// Bounds the memory of large request headers that are still being received. Above the limit it
/// closes the oldest such connection, so that stalled clients never exclude others. Thread-safe.
class LargeHeaderLimit {
 public:
  static constexpr std::size_t kMaxConnectionCount = 64;

  void add_connection(std::shared_ptr<Connection> connection);
  void remove_connection(const std::shared_ptr<Connection>& connection);

 private:
  std::mutex mutex_;
  std::deque<std::shared_ptr<Connection>> connections_;
};

}  // namespace blobpool::http
