#include "support/virtual_time.h"

#include <algorithm>

namespace blobpool::testing {

VirtualTime::VirtualTime(std::uint64_t seed) : random_(seed) { add_runtime(); }

VirtualTime::~VirtualTime() { stop(); }

Runtime& VirtualTime::add_runtime() {
  return processes_.emplace_back(*this, random_.generate_bits()).runtime;
}

void VirtualTime::run(Task<> task) {
  bool is_finished = false;
  get_runtime().spawn([&]() -> Task<> {
    co_await std::move(task);
    is_finished = true;
  });
  run_ready_handlers();
  while (!is_finished) {
    Process& next = *std::ranges::min_element(processes_, {}, &Process::alarm_time);
    BLOBPOOL_ASSERT(next.alarm_time != kNoDeadline);  // Otherwise the task is deadlocked.
    now_ = std::max(now_, std::exchange(next.alarm_time, kNoDeadline));
    std::exchange(next.alarm_callback, {})();
    run_ready_handlers();
  }
}

void VirtualTime::stop() {
  for (Process& process : processes_) process.runtime.stop();
  run_ready_handlers();
}

void VirtualTime::run_ready_handlers() {
  context_.restart();
  context_.poll();
}

WallTime VirtualTime::Process::get_wall_time() const {
  constexpr std::chrono::sys_days kStartDate = std::chrono::January / 1 / 2030;
  return std::chrono::floor<WallTime::duration>(kStartDate + owner.now_.time_since_epoch() +
                                                owner.wall_time_offset_);
}

void VirtualTime::Process::set_alarm(TimePoint time, std::function<void()> callback) {
  alarm_time = time;
  alarm_callback = std::move(callback);
}

}  // namespace blobpool::testing
