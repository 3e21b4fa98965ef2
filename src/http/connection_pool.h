#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "base/io_threads.h"
#include "http/connection.h"
#include "http/message_reader.h"

namespace blobpool::http {

/// The client's side of one connection.
struct PooledConnection {
  explicit PooledConnection(const Executor& executor)
      : connection(std::make_shared<Connection>(Tcp::socket(executor))), reader(*connection) {}

  std::shared_ptr<Connection> connection;
  MessageReader reader;
  /// Null until it is connected.
  std::unique_ptr<AddressPool::Selection> address;
  /// Set by the borrower once its exchange has ended cleanly. Otherwise the return closes it.
  bool is_reusable = false;
  TimePoint returned_at;
};

/// A bounded set of connections to one origin. Thread-safe; use it through a shared_ptr.
class ConnectionPool : public std::enable_shared_from_this<ConnectionPool> {
 public:
  struct Returner {
    void operator()(PooledConnection* pooled) const;
    std::shared_ptr<ConnectionPool> pool;
  };
  /// Returns the connection to the pool on destruction, which may happen on any thread.
  using Handle = std::unique_ptr<PooledConnection, Returner>;

  ConnectionPool(IoThreads& threads, std::size_t max_connection_count)
      : threads_(threads), max_connection_count_(max_connection_count) {}

  /// Returns the most recently used idle connection, or a new one that is not yet connected.
  Task<Result<Handle>> acquire_connection(TimePoint deadline);
  /// Aborts the borrowed connections, and fails every pending and future acquisition.
  void close_connections();

 private:
  using Waiter = std::shared_ptr<asio::steady_timer>;

  // These three require `mutex_`.
  std::unique_ptr<PooledConnection> take_idle_connection();
  Handle lend_connection();
  void notify_first_waiter();

  IoThreads& threads_;
  const std::size_t max_connection_count_;
  std::mutex mutex_;
  std::deque<std::unique_ptr<PooledConnection>> idle_connections_;
  std::set<PooledConnection*> borrowed_connections_;
  /// By arrival number, so a waiter that is woken and overtaken keeps its position.
  std::map<std::uint64_t, Waiter> waiters_;
  std::atomic<std::uint64_t> arrival_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace blobpool::http
