#pragma once

#include <functional>
#include <optional>

#include "base/concurrency.h"
#include "format/collector.pb.h"
#include "pool/pool.h"

namespace blobpool::gc {

/// In keys per second. Amazon S3 allows 3,500 writes a second in each of the 16 blob prefixes.
inline constexpr std::uint64_t kDefaultDeleteRateLimit = 15'000;

/// pool/state with the collector's part decoded.
struct State {
  PoolState pool;
  proto::CollectorState collector;

  static Result<State> decode(PoolState pool);

  /// True once the current generation's round has been published, or has failed.
  [[nodiscard]] bool has_round_ended() const;
  [[nodiscard]] std::uint64_t get_delete_rate_limit() const;
};

inline WallTime to_wall_time(std::int64_t milliseconds) {
  return WallTime(std::chrono::milliseconds(milliseconds));
}
inline std::int64_t to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

/// The collector's view of pool/state and of the store's clock. Its lease, settings and history are
/// all in that one object, which every member polls anyway.
class SharedState {
 public:
  /// The estimate of the store's clock is behind by less than this.
  static constexpr Duration kClockError = 1500ms;

  /// Starts a task that follows the pool's cached state.
  explicit SharedState(Pool& pool);

  [[nodiscard]] Pool& get_pool() const { return pool_; }
  /// The newest state that this process has seen.
  std::shared_ptr<const State> get_cached();
  /// Notified when the cached state changes, and by whoever changes what its waiters wait for.
  Condition& get_change_condition() { return changed_; }

  Task<Result<State>> read_state();
  /// As Pool::update_state(): `mutate` must be idempotent.
  Task<Result<State>> update_state(std::function<Result<bool>(State&)> mutate);

  /// Reads the store's clock, unless it was read recently.
  Task<Status> synchronize_clock();
  /// In milliseconds since the Unix epoch. Zero until the clock is synchronized.
  [[nodiscard]] std::int64_t get_store_time_ms() const;
  /// Converts a time on the store's clock, and limits the result to between now and `max_delay`
  /// from now, in case that clock has jumped.
  [[nodiscard]] TimePoint to_local_time(std::int64_t store_time_ms, Duration max_delay) const;

 private:
  Pool& pool_;
  Condition changed_;
  /// Keeps this process's updates from conflicting with each other.
  Semaphore update_lock_;
  std::shared_ptr<const PoolState> decoded_version_;
  std::shared_ptr<const State> cached_ = std::make_shared<const State>();
  std::optional<std::pair<WallTime, TimePoint>> clock_reading_;
};

}  // namespace blobpool::gc
