#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <utility>

#include "base/runtime.h"
#include "blobpool/result.h"

namespace blobpool {

/// Calls `function` for each index below `count`, with at most `max_concurrency` calls pending.
/// After an error it starts no further call. It returns the first error, and only once every call
/// has ended, also when the runtime stops, so `function` may use the caller's locals.
Task<Status> run_in_parallel(Runtime& runtime, std::size_t count, std::size_t max_concurrency,
                             std::function<Task<Status>(std::size_t)> function);

/// A value that one task sets and any number of tasks await. Copies share the value.
template <typename T>
class Future {
 public:
  explicit Future(Runtime& runtime) : state_(std::make_shared<State>(runtime)) {}

  /// Only the first call has an effect.
  void set_value(T value) const {
    if (is_ready()) return;
    state_->value.emplace(std::move(value));
    state_->ready.notify_all();
  }
  [[nodiscard]] bool is_ready() const { return state_->value.has_value(); }
  [[nodiscard]] T& get_value() const { return state_->value.value(); }
  /// It is notified when the value is set.
  [[nodiscard]] Condition& get_condition() const { return state_->ready; }

  /// Returns false if the value is not set at `deadline`.
  [[nodiscard]] Task<bool> wait(TimePoint deadline = kNoDeadline) const {
    return state_->ready.wait_until([state = state_] { return state->value.has_value(); },
                                    deadline);
  }

 private:
  struct State {
    explicit State(Runtime& runtime) : ready(runtime) {}
    Condition ready;
    std::optional<T> value;
  };
  std::shared_ptr<State> state_;
};

/// A weighted semaphore that serves waiters in arrival order.
class Semaphore {
 public:
  /// Returns its units on destruction, which must happen on the runtime's executor.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept
        : semaphore_(std::exchange(other.semaphore_, nullptr)), units_(other.units_) {}
    Permit& operator=(Permit other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(units_, other.units_);
      return *this;
    }
    ~Permit();

    [[nodiscard]] std::uint64_t get_units() const { return semaphore_ == nullptr ? 0 : units_; }
    /// Moves up to `units` of this permit's units to a new permit.
    Permit split(std::uint64_t units);
    /// Takes over the units of `other`, which is empty or belongs to the same semaphore.
    void merge(Permit other);

   private:
    friend class Semaphore;
    Permit(Semaphore& semaphore, std::uint64_t units);
    Semaphore* semaphore_ = nullptr;
    std::uint64_t units_ = 0;
  };

  Semaphore(Runtime& runtime, std::uint64_t capacity) : runtime_(runtime), capacity_(capacity) {}

  /// Returns nullopt at `deadline`. A request above the capacity is served alone.
  Task<std::optional<Permit>> acquire(std::uint64_t units, TimePoint deadline = kNoDeadline);
  std::optional<Permit> try_acquire(std::uint64_t units);

  [[nodiscard]] std::uint64_t get_used_units() const { return used_units_; }
  [[nodiscard]] std::size_t get_waiter_count() const { return waiters_.size(); }

 private:
  struct Waiter;

  [[nodiscard]] bool has_capacity(std::uint64_t units) const {
    return used_units_ == 0 || used_units_ + units <= capacity_;
  }
  void serve_waiters();

  Runtime& runtime_;
  std::uint64_t capacity_;
  std::uint64_t used_units_ = 0;
  std::list<Waiter*> waiters_;
};

/// Exponential backoff with jitter.
class Backoff {
 public:
  Backoff(Runtime& runtime, Duration initial_delay, Duration max_delay)
      : runtime_(runtime), initial_delay_(initial_delay), max_delay_(max_delay) {}

  /// Sleeps for the next delay, but not past `deadline`.
  Task<> wait(TimePoint deadline = kNoDeadline);
  void reset() { delay_ = initial_delay_; }

 private:
  Runtime& runtime_;
  Duration initial_delay_;
  Duration max_delay_;
  Duration delay_ = initial_delay_;
};

/// The backoff of loops that must resume within a fraction of a second of the end of an outage.
inline Backoff make_recovery_backoff(Runtime& runtime) { return {runtime, 50ms, 500ms}; }

}  // namespace blobpool
