#pragma once

#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>

#include "blobpool/task.h"
#include "blobpool/time.h"

namespace blobpool::cli {

/// Catches the first SIGTERM or SIGINT. A second one ends the process. Use it on its executor.
class StopSignals {
 public:
  explicit StopSignals(const Executor& executor);

  /// Returns true as soon as a signal has arrived, and false after `timeout`.
  Task<bool> wait_for_signal(Duration timeout);

 private:
  asio::signal_set signals_;
  asio::steady_timer timer_;
  bool has_arrived_ = false;
};

/// Catches every SIGHUP. Use it on its executor.
class ReloadSignal {
 public:
  explicit ReloadSignal(const Executor& executor);
  ReloadSignal(const ReloadSignal&) = delete;
  ReloadSignal& operator=(const ReloadSignal&) = delete;

  /// Returns true if the signal has arrived since the previous call.
  bool take_signal() { return std::exchange(has_arrived_, false); }

 private:
  void start_wait();

  asio::signal_set signals_;
  bool has_arrived_ = false;
};

}  // namespace blobpool::cli
