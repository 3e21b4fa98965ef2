#pragma once

#include <boost/asio/execution_context.hpp>
#include <deque>
#include <functional>
#include <list>
#include <map>

#include "base/runtime.h"

namespace blobpool::simulation {

class EventLoop;

struct ProcessOptions {
  /// The relative error in the rate of the process's clocks.
  double clock_drift = 0;
  /// An offloaded function runs after a random delay of up to this long.
  Duration max_offload_delay{};
  /// The monotonic clocks of two machines have unrelated origins.
  Duration monotonic_offset{};
  /// The calendar clock's error.
  Duration wall_clock_offset{};
  /// Each reading of the calendar clock may be off by this much, as if from another machine.
  Duration wall_clock_jitter{};
  /// If not zero, the jitter is not random, but changes its sign after each such period.
  Duration wall_clock_jitter_period{};
};

/// A Runtime with its own run queue and clocks, which can be paused and stopped by itself.
class Process final : private Clock {
 public:
  Process(EventLoop& loop, const ProcessOptions& options);

  Runtime& get_runtime() { return runtime_; }

  /// Runs no handler for `duration`, as after SIGSTOP. The clocks keep running.
  void pause_for(Duration duration);
  void resume();
  /// True if it has been neither paused nor stopped since `time`.
  [[nodiscard]] bool has_run_since(TimePoint time) const {
    return !runtime_.is_stopped() && resume_time_ <= time;
  }
  void shift_wall_clock(Duration offset) { options_.wall_clock_offset += offset; }
  /// The calendar clock stays. A negative offset is for a pause of that length, during which they
  /// stand.
  void shift_monotonic_clock(Duration offset);
  /// Stops the runtime. Its tasks unwind at the current instant.
  void stop();
  /// Calls `interrupt` once the process has run `handler_count` more handlers, so that a fault can
  /// fall between two steps that take no time. Replaces the previous interrupt.
  void set_interrupt(std::uint64_t handler_count, std::function<void()> interrupt);

 private:
  friend class EventLoop;
  class QueueExecutor;
  using Handler = std::move_only_function<void()>;

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  void set_alarm(TimePoint time, std::function<void()> callback) override;

  /// In true time. kNoDeadline if the process is idle.
  [[nodiscard]] TimePoint get_next_event_time() const;
  void run_next_event();

  EventLoop& loop_;
  ProcessOptions options_;
  std::deque<Handler> ready_handlers_;
  std::multimap<TimePoint, Handler> offloaded_handlers_;
  /// On the process's clock, and in true time.
  TimePoint local_alarm_time_ = kNoDeadline;
  TimePoint alarm_time_ = kNoDeadline;
  std::function<void()> alarm_callback_;
  TimePoint resume_time_;
  std::uint64_t interrupt_countdown_ = 0;
  std::function<void()> interrupt_;
  bool is_running_handler_ = false;
  SeededRandomGenerator random_;
  Runtime runtime_;
};

/// Runs any number of processes on the calling thread, in virtual time, from one seed.
class EventLoop {
 public:
  explicit EventLoop(std::uint64_t seed) : random_(seed) {}

  /// The process lives as long as the loop.
  Process& add_process(const ProcessOptions& options = {});

  /// True time, which starts at zero. It is the store's clock.
  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] WallTime get_wall_time() const;
  RandomGenerator& get_random() { return random_; }
  /// The total time during which at least one function of WorkerPool::background is delayed.
  [[nodiscard]] Duration get_background_busy_duration() const { return background_busy_duration_; }

  /// Runs events until `is_finished` is true. Returns false after a deadlock, or after a livelock
  /// at one instant.
  [[nodiscard]] bool run_until(const std::function<bool()>& is_finished);
  /// Stops every process and lets its tasks unwind. Returns false if any task remains.
  [[nodiscard]] bool stop_processes();

 private:
  friend class Process;

  void record_background_delay(Duration delay);
  [[nodiscard]] bool run_next_event();

  asio::execution_context context_;
  SeededRandomGenerator random_;
  TimePoint now_;
  TimePoint background_end_time_;
  Duration background_busy_duration_{};
  std::list<Process> processes_;
  /// The processes that may have events: a stopped one leaves when it is idle.
  std::vector<Process*> active_processes_;
};

}  // namespace blobpool::simulation
