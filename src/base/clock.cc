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
    if (time == kNoDeadline) return;
    timer_.expires_after(time - get_time());
    timer_.async_wait([callback = std::move(callback)](const boost::system::error_code& error) {
      if (!error) callback();
    });
  }

 private:
  asio::steady_timer timer_;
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
