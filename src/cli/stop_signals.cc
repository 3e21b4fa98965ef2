#include "cli/stop_signals.h"

#include <boost/asio/as_tuple.hpp>
#include <csignal>

namespace blobpool::cli {

StopSignals::StopSignals(const Executor& executor)
    : signals_(executor, SIGTERM, SIGINT), timer_(executor) {
  signals_.async_wait([this](const boost::system::error_code& error, int /*signal_number*/) {
    if (error) return;
    has_arrived_ = true;
    signals_.clear();
    timer_.cancel();
  });
}

Task<bool> StopSignals::wait_for_signal(Duration timeout) {
  if (!has_arrived_) {
    timer_.expires_after(timeout);
    co_await timer_.async_wait(asio::as_tuple);
  }
  co_return has_arrived_;
}

ReloadSignal::ReloadSignal(const Executor& executor) : signals_(executor, SIGHUP) { start_wait(); }

void ReloadSignal::start_wait() {
  signals_.async_wait([this](const boost::system::error_code& error, int /*signal_number*/) {
    if (error) return;
    has_arrived_ = true;
    start_wait();
  });
}

}  // namespace blobpool::cli
