#pragma once

#include <boost/asio/any_completion_handler.hpp>
#include <boost/asio/bind_cancellation_slot.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <exception>
#include <functional>
#include <optional>
#include <type_traits>

#include "base/clock.h"
#include "base/errors.h"
#include "base/random.h"
#include "blobpool/task.h"

namespace blobpool {

enum class SafetyRule : std::uint8_t;

/// Only the simulator compiles the source files that name a rule with BLOBPOOL_SAFETY_SWITCHES. The
/// programs and libraries contain neither a switch nor the code behind it.
#ifdef BLOBPOOL_SAFETY_SWITCHES
constexpr bool kHasSafetySwitches = true;
#else
constexpr bool kHasSafetySwitches = false;
#endif

namespace simulation {
/// Defined by the simulator.
SafetyRule get_disabled_rule();
}  // namespace simulation

/// Thrown by every wait of a stopped Runtime, so that its tasks unwind. Only the code that starts
/// a task catches it.
class RuntimeStopped : public std::exception {
 public:
  [[nodiscard]] const char* what() const noexcept override { return "the runtime has stopped"; }
};

/// Runs `task` on `executor`, and resumes the caller on its own executor. A cancellation of the
/// caller does not reach `task`, in which it would throw at an arbitrary suspension point.
template <typename T>
Task<T> run_on(Executor executor, Task<T> task) {
  auto token = asio::bind_cancellation_slot(asio::cancellation_slot(), asio::use_awaitable);
  if constexpr (std::is_void_v<T>) {
    co_await asio::co_spawn(executor, std::move(task), token);
  } else {
    std::optional<T> result;  // co_spawn requires a default-constructible result.
    co_await asio::co_spawn(
        executor, [&]() -> Task<> { result.emplace(co_await std::move(task)); }, token);
    co_return *std::move(result);
  }
}

/// Long computations that nobody waits for have their own workers, so that the hashing of an insert
/// never queues behind them.
enum class WorkerPool : std::uint8_t { foreground, background };

/// One thread of cooperative tasks, with its clock and random generator. Code that gets time,
/// randomness and concurrency only from here runs unchanged in virtual time.
///
/// Not thread-safe: call it on its executor. To shut down, call stop(), run the executor until
/// get_task_count() is 0, and only then destroy the objects that the tasks use.
class Runtime {
 public:
  /// `worker_executor` runs offloaded functions; without one they run on `executor`. Those of the
  /// background run on `background_executor`, if there is one.
  Runtime(Executor executor, Clock& clock, RandomGenerator& random,
          std::optional<Executor> worker_executor = std::nullopt,
          std::optional<Executor> background_executor = std::nullopt);
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  ~Runtime();

  [[nodiscard]] const Executor& get_executor() const { return executor_; }
  [[nodiscard]] TimePoint get_time() const { return clock_.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const { return clock_.get_wall_time(); }
  [[nodiscard]] RandomGenerator& get_random() const { return random_; }

  /// Starts `task` after the caller's next suspension. The task may outlive its caller, so it must
  /// own, or share, all that it uses except objects that live as long as the runtime's tasks.
  void spawn(Task<> task);
  /// Keeps `function` and its captures alive while the coroutine that it returns runs.
  template <std::invocable Function>
  void spawn(Function function) {
    spawn([](Function owned) -> Task<> { co_await owned(); }(std::move(function)));
  }

  /// Runs `task`, which returns a Result, as one of this runtime's tasks, and resumes the caller on
  /// its own executor. Thread-safe. If the runtime stops, the result is `stop_error`.
  template <typename T>
  Task<Result<T>> call(Task<Result<T>> task, ErrorCode stop_error = ErrorCode::not_mounted) {
    return run_on(executor_, run_counted(std::move(task), stop_error));
  }

  Task<> sleep_until(TimePoint time);
  Task<> sleep_for(Duration duration) { return sleep_until(get_time() + duration); }

  /// Runs `function` on a worker thread: for hashing, compression and disk I/O. The caller stays
  /// suspended until it returns, so it may use the caller's locals, but no shared state.
  template <typename Function>
  Task<std::invoke_result_t<Function>> offload(Function function,
                                               WorkerPool pool = WorkerPool::foreground) {
    using Value = std::invoke_result_t<Function>;
    return run_on(pool == WorkerPool::background ? background_executor_ : worker_executor_,
                  [](Function owned) -> Task<Value> { co_return owned(); }(std::move(function)));
  }

  /// Makes every pending and future wait throw RuntimeStopped.
  void stop();
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] std::size_t get_task_count() const { return task_count_; }

  /// The constant true, except in the simulator's own build of the calling source file. Do not call
  /// it in a header.
  template <bool kIsSwitchable = kHasSafetySwitches>
  [[nodiscard]] bool is_enforced(SafetyRule rule) const {
    if constexpr (kIsSwitchable) return rule != simulation::get_disabled_rule();
    return true;
  }

  /// Marks a rarely taken branch, so that the simulator can report which ones it has covered.
  void record_probe(std::string_view name) const {
    if (probe_observer_) probe_observer_(name);
  }
  void set_probe_observer(std::function<void(std::string_view)> observer) {
    probe_observer_ = std::move(observer);
  }

 private:
  friend class Condition;

  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  struct Waiter : boost::intrusive::list_base_hook<AutoUnlink>,
                  boost::intrusive::set_base_hook<AutoUnlink> {
    TimePoint deadline;
    bool is_notified = false;
    asio::any_completion_handler<void()> handler;

    bool operator<(const Waiter& other) const { return deadline < other.deadline; }
  };
  using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

  template <typename T>
  Task<Result<T>> run_counted(Task<Result<T>> task, ErrorCode stop_error) {
    Result<T> result = std::unexpected(Error{stop_error, "the member has stopped"});
    if (is_stopped_) co_return result;
    ++task_count_;
    try {
      result = co_await std::move(task);
    } catch (const RuntimeStopped&) {
      BLOBPOOL_ASSERT(is_stopped_);
    }
    --task_count_;
    co_return result;
  }

  Task<bool> suspend_until(TimePoint deadline, WaiterList* list);
  void resume_waiter(Waiter& waiter);
  void resume_expired_waiters();
  void update_alarm();

  Executor executor_;
  Executor worker_executor_;
  Executor background_executor_;
  Clock& clock_;
  RandomGenerator& random_;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  TimePoint alarm_time_ = kNoDeadline;
  std::size_t task_count_ = 0;
  bool is_stopped_ = false;
  std::function<void(std::string_view)> probe_observer_;
};

/// A condition variable for the tasks of one Runtime. Waiters resume in arrival order.
class Condition {
 public:
  explicit Condition(Runtime& runtime) : runtime_(runtime) {}

  /// Returns true after a notification, and false at `deadline`.
  Task<bool> wait(TimePoint deadline = kNoDeadline) {
    return runtime_.suspend_until(deadline, &waiters_);
  }

  /// Returns true once `predicate` holds, and false if it does not hold at `deadline`.
  template <typename Predicate>
  Task<bool> wait_until(Predicate predicate, TimePoint deadline = kNoDeadline) {
    while (!predicate()) {
      if (!co_await wait(deadline)) co_return predicate();
    }
    co_return true;
  }

  void notify_one();
  void notify_all();

 private:
  Runtime& runtime_;
  Runtime::WaiterList waiters_;
};

}  // namespace blobpool
