#include "http/connection_pool.h"

#include <boost/asio/as_tuple.hpp>

#include "base/clock.h"
#include "base/runtime.h"

namespace blobpool::http {
namespace {

// A request that races the server's closing of an idle connection has an unknown outcome, so the
// client closes first. Amazon S3 is reported to close after as little as 5 s.
constexpr Duration kMaxIdleTime = 4s;

constexpr std::string_view kClosedReason = "the client is closed";

Task<> wait_for_timer(std::shared_ptr<asio::steady_timer> timer) {
  co_await timer->async_wait(asio::as_tuple(asio::use_awaitable));
}

}  // namespace

void ConnectionPool::Returner::operator()(PooledConnection* pooled) const {
  std::unique_ptr<PooledConnection> owned(pooled);
  const std::scoped_lock lock(pool->mutex_);
  pool->borrowed_connections_.erase(pooled);
  if (std::exchange(owned->is_reusable, false) && !pool->is_closed_) {
    owned->returned_at = get_boot_time();
    pool->idle_connections_.push_back(std::move(owned));
  }
  pool->notify_first_waiter();
}

Task<Result<ConnectionPool::Handle>> ConnectionPool::acquire_connection(TimePoint deadline) {
  const std::uint64_t arrival_number = arrival_count_++;
  while (true) {
    Waiter waiter;
    {
      const std::scoped_lock lock(mutex_);
      waiters_.erase(arrival_number);
      if (is_closed_) co_return make_error(ErrorCode::storage_unavailable, "{}", kClosedReason);
      if (borrowed_connections_.size() < max_connection_count_) co_return lend_connection();
      const TimePoint now = get_boot_time();
      if (now >= deadline) {
        co_return make_error(ErrorCode::storage_unavailable,
                             "timeout while all max_connection_count={} connections are busy",
                             max_connection_count_);
      }
      waiter = std::make_shared<asio::steady_timer>(threads_.get_next_executor(), deadline - now);
      waiters_.emplace(arrival_number, waiter);
    }
    co_await run_on(waiter->get_executor(), wait_for_timer(waiter));
  }
}

void ConnectionPool::close_connections() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  idle_connections_.clear();
  for (const PooledConnection* pooled : borrowed_connections_) {
    asio::post(pooled->connection->get_executor(), [weak = std::weak_ptr(pooled->connection)] {
      if (const auto connection = weak.lock()) connection->abort_operations(kClosedReason);
    });
  }
  while (!waiters_.empty()) notify_first_waiter();
}

std::unique_ptr<PooledConnection> ConnectionPool::take_idle_connection() {
  const TimePoint expiry_time = get_boot_time() - kMaxIdleTime;
  while (!idle_connections_.empty() && idle_connections_.front()->returned_at < expiry_time) {
    idle_connections_.pop_front();
  }
  while (!idle_connections_.empty()) {
    std::unique_ptr<PooledConnection> pooled = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    if (!pooled->connection->is_stale() && !pooled->address->should_avoid()) return pooled;
  }
  return nullptr;
}

ConnectionPool::Handle ConnectionPool::lend_connection() {
  std::unique_ptr<PooledConnection> pooled = take_idle_connection();
  if (!pooled) pooled = std::make_unique<PooledConnection>(threads_.get_next_executor());
  borrowed_connections_.insert(pooled.get());
  return {pooled.release(), Returner{shared_from_this()}};
}

void ConnectionPool::notify_first_waiter() {
  if (waiters_.empty()) return;
  // Unlike a cancellation, a past expiry also ends a wait that has not yet begun.
  const Waiter timer = waiters_.extract(waiters_.begin()).mapped();
  asio::post(timer->get_executor(), [timer] { timer->expires_after(0s); });
}

}  // namespace blobpool::http
