#include "emulator/server/state.h"

#include <boost/asio/steady_timer.hpp>

#include "base/runtime.h"

namespace blobpool::emulator {

TimePoint SystemTimer::get_time() const { return get_boot_time(); }

Task<> SystemTimer::sleep_until(TimePoint time) {
  constexpr Duration kCancellationInterval = 250ms;
  asio::steady_timer timer(co_await asio::this_coro::executor);
  for (TimePoint now = get_time(); now < time; now = get_time()) {
    if (is_cancelled_) throw RuntimeStopped();
    timer.expires_after(std::min(time - now, kCancellationInterval));
    co_await timer.async_wait(asio::use_awaitable);
  }
}

}  // namespace blobpool::emulator
