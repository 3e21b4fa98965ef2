#pragma once

#include <functional>
#include <string>

#include "blobpool/maintenance.h"
#include "gc/leader/shared_state.h"

namespace blobpool::gc {

/// The collector's lease. It only saves duplicate work: no safety rule depends on it.
///
/// Every update by the holder renews it. Between rounds it lasts until one TTL after the next round
/// is due, so an idle pool pays for no renewals.
class LeaderLease {
 public:
  LeaderLease(SharedState& shared, std::string holder_name);

  /// According to the cached state.
  [[nodiscard]] bool is_held() const { return is_holder(*shared_.get_cached()); }
  /// When the lease in the cached state may be taken over. The clock must be synchronized.
  TimePoint get_takeover_time();
  /// When the holder should renew it.
  [[nodiscard]] TimePoint get_renewal_time() const;

  /// Takes the lease, unless it has changed since get_takeover_time().
  Task<Status> acquire();
  Task<Status> release();

  /// Applies `mutate`, which must be idempotent, and renews the lease. Fails with `conflict` unless
  /// this process holds the lease and collection is not paused.
  Task<Result<State>> update_state(std::function<Status(State&)> mutate);

  /// Stored with each renewal during a round.
  void set_progress(Progress progress) { progress_ = std::move(progress); }
  [[nodiscard]] const Progress& get_progress() const { return progress_; }

 private:
  [[nodiscard]] bool is_holder(const State& state) const;
  [[nodiscard]] Duration get_max_duration() const;
  void write_renewal(State& state) const;

  SharedState& shared_;
  const PoolConfig& config_;
  std::string holder_name_;
  std::uint64_t instance_id_;
  Progress progress_;
  /// The last lease that get_takeover_time() saw, serialized, and its result.
  std::optional<std::string> observed_lease_;
  TimePoint takeover_time_;
};

}  // namespace blobpool::gc
