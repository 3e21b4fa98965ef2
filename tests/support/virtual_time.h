#pragma once

#include <boost/asio/io_context.hpp>
#include <list>
#include <optional>

#include "base/errors.h"
#include "base/runtime.h"

namespace blobpool::testing {

/// Runs any number of runtimes on the calling thread, in virtual time, from one seed.
///
/// Call stop() before destroying the objects that the runtimes' tasks use.
class VirtualTime {
 public:
  explicit VirtualTime(std::uint64_t seed = 1);
  ~VirtualTime();

  /// The runtime on which run() executes its task.
  Runtime& get_runtime() { return processes_.front().runtime; }
  /// Adds a runtime that can be stopped independently, as a separate process can.
  Runtime& add_runtime();
  [[nodiscard]] TimePoint get_time() const { return now_; }
  /// Moves every calendar clock, including the store's, but no monotonic clock.
  void shift_wall_time(Duration offset) { wall_time_offset_ += offset; }

  /// Advances time until `task` has finished, and returns its result.
  template <typename T>
  T run(Task<T> task) {
    std::optional<T> result;
    run([&]() -> Task<> { result.emplace(co_await std::move(task)); });
    return *std::move(result);
  }
  void run(Task<> task);
  template <std::invocable Function>
  auto run(Function function) {
    return run(function());
  }
  void run_for(Duration duration) { run(get_runtime().sleep_for(duration)); }

  /// Stops every runtime and lets its tasks unwind.
  void stop();

 private:
  struct Process final : Clock {
    Process(VirtualTime& parent, std::uint64_t seed)
        : owner(parent), random(seed), runtime(parent.context_.get_executor(), *this, random) {}
    [[nodiscard]] TimePoint get_time() const override { return owner.now_; }
    [[nodiscard]] WallTime get_wall_time() const override;
    void set_alarm(TimePoint time, std::function<void()> callback) override;

    VirtualTime& owner;
    TimePoint alarm_time = kNoDeadline;
    std::function<void()> alarm_callback;
    SeededRandomGenerator random;
    Runtime runtime;
  };

  void run_ready_handlers();

  asio::io_context context_{1};
  SeededRandomGenerator random_;
  TimePoint now_{1h};
  Duration wall_time_offset_{};
  std::list<Process> processes_;
};

}  // namespace blobpool::testing
