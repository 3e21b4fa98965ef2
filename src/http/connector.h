#pragma once

#include <boost/asio/steady_timer.hpp>
#include <list>

#include "blobpool/task.h"
#include "http/address_pool.h"

namespace blobpool::http {

/// Opens one TCP connection to any address of a host, as RFC 8305 does: an attempt that fails, or
/// is pending for 200 ms, starts the next, and the first to succeed is used. Use it on its
/// executor, through a shared_ptr.
class Connector : public std::enable_shared_from_this<Connector> {
 public:
  struct Attempt {
    asio::ip::tcp::socket socket;
    std::unique_ptr<AddressPool::Selection> address;
  };

  explicit Connector(const Executor& executor) : timer_(executor) {}

  /// Call it once. Fails with `storage_unavailable`.
  Task<Result<Attempt>> connect_to_any(AddressPool& addresses);
  /// Makes connect_to_any() fail with `reason`.
  void abort_attempts(std::string_view reason);

 private:
  Task<Status> run_attempts(AddressPool& addresses);
  void start_attempt(std::unique_ptr<AddressPool::Selection> address);

  /// Cancelled at each event.
  asio::steady_timer timer_;
  std::list<Attempt> attempts_;
  Attempt* connected_attempt_ = nullptr;
  std::size_t failure_count_ = 0;
  std::string failure_reason_;
  bool is_aborted_ = false;
};

}  // namespace blobpool::http
