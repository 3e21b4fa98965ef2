#pragma once

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <memory>
#include <mutex>

#include "blobpool/task.h"
#include "blobpool/time.h"

namespace blobpool {

/// A one-time event that any thread may signal. One task, on an executor of one thread, awaits it.
/// It uses real time, so the tasks of one Runtime use a Future instead.
class Notification {
 public:
  void notify() {
    const std::scoped_lock lock(mutex_);
    is_notified_ = true;
    if (timer_) asio::post(timer_->get_executor(), [timer = timer_] { timer->cancel(); });
  }

  /// Returns false after `timeout`.
  Task<bool> wait(Duration timeout) {
    const auto timer =
        std::make_shared<asio::steady_timer>(co_await asio::this_coro::executor, timeout);
    if (!set_timer(timer)) co_await timer->async_wait(asio::as_tuple(asio::use_awaitable));
    co_return set_timer(nullptr);
  }

 private:
  /// Returns whether notify() has been called.
  bool set_timer(std::shared_ptr<asio::steady_timer> timer) {
    const std::scoped_lock lock(mutex_);
    timer_ = std::move(timer);
    return is_notified_;
  }

  std::mutex mutex_;
  std::shared_ptr<asio::steady_timer> timer_;
  bool is_notified_ = false;
};

}  // namespace blobpool
