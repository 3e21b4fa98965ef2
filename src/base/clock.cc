#include "base/clock.h"

#include <boost/asio/steady_timer.hpp>
#include <ctime>

namespace blobpool {
namespace {

class SystemClock final : public Clock {
 public:
  explicit SystemClock(const Executor& executor) : timer_(executor) {}

  [[nodiscard]] TimePoint get_time() const override { return get_boot_time(); }
  [[nodiscard]] WallTime get_wall_time() const override { return get_system_wall_time(); }

  void set_alarm(TimePoint time, std::function<void()> callback) override {
    timer_.cancel();
    callback_ = std::make_shared<std::function<void()>>(std::move(callback));
    if (time == kNoDeadline) return;
    const TimePoint now = get_time();
    // The difference to a time in the distant past would overflow.
    timer_.expires_after(std::max(time, now) - now);
    timer_.async_wait([weak_callback = std::weak_ptr(callback_)](const boost::system::error_code&) {
      if (const auto current_callback = weak_callback.lock()) (*current_callback)();
    });
  }

 private:
  asio::steady_timer timer_;
  /// The handler of an expired timer runs even after cancel(), and after the clock's destruction.
  std::shared_ptr<std::function<void()>> callback_;
};

}  // namespace

TimePoint get_boot_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

WallTime get_system_wall_time() {
  return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
}

std::unique_ptr<Clock> make_system_clock(const Executor& executor) {
  return std::make_unique<SystemClock>(executor);
}

}  // namespace blobpool
