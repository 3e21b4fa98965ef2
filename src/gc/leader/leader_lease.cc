#include "gc/leader/leader_lease.h"

#include <algorithm>

namespace blobpool::gc {
namespace {

// In lease TTLs. A store that is never healthy must not leave the pool without a collector.
constexpr int kMaxTakeoverDelay = 15;

}  // namespace

LeaderLease::LeaderLease(SharedState& shared, std::string holder_name)
    : shared_(shared),
      config_(shared.get_pool().get_config()),
      holder_name_(std::move(holder_name)),
      instance_id_(shared.get_pool().get_runtime().get_random().generate_bits()) {}

TimePoint LeaderLease::get_takeover_time() {
  const proto::CollectorLease lease = shared_.get_cached()->collector.lease();
  if (std::string serialized = lease.SerializeAsString(); serialized != observed_lease_) {
    // A member that has restarted does not wait for its previous process.
    const bool is_predecessor =
        !observed_lease_ && !holder_name_.empty() && lease.holder() == holder_name_;
    observed_lease_ = std::move(serialized);
    takeover_time_ =
        shared_.to_local_time(is_predecessor ? 0 : lease.expires_at_ms(), get_max_duration());
  }
  if (lease.instance_id() == 0 || shared_.get_cached()->has_round_ended()) return takeover_time_;
  // The holder probably could not renew, and a takeover would discard its unsaved progress.
  const TimePoint unhealthy_time = shared_.get_pool().get_store().get_last_unhealthy_time();
  return std::clamp(unhealthy_time + config_.lease_ttl / 2, takeover_time_,
                    takeover_time_ + kMaxTakeoverDelay * config_.lease_ttl);
}

TimePoint LeaderLease::get_renewal_time() const {
  const std::int64_t expires_at_ms = shared_.get_cached()->collector.lease().expires_at_ms();
  return shared_.to_local_time(expires_at_ms - to_milliseconds(config_.lease_ttl * 3 / 5),
                               get_max_duration());
}

Task<Status> LeaderLease::acquire() {
  CO_RETURN_IF_ERROR(co_await shared_.update_state([&](State& state) {
    if (state.collector.is_paused() || is_holder(state) ||
        state.collector.lease().SerializeAsString() != observed_lease_) {
      return false;
    }
    write_renewal(state);
    return true;
  }));
  co_return Status();
}

Task<Status> LeaderLease::release() {
  CO_RETURN_IF_ERROR(co_await shared_.update_state([&](State& state) {
    if (!is_holder(state)) return false;
    state.collector.clear_lease();
    return true;
  }));
  co_return Status();
}

Task<Result<State>> LeaderLease::update_state(std::function<Status(State&)> mutate) {
  co_return co_await shared_.update_state([&](State& state) -> Result<bool> {
    if (!is_holder(state) || state.collector.is_paused()) {
      return make_error(ErrorCode::conflict, "the collector has been deposed or paused");
    }
    RETURN_IF_ERROR(mutate(state));
    write_renewal(state);
    return true;
  });
}

bool LeaderLease::is_holder(const State& state) const {
  return state.collector.has_lease() && state.collector.lease().instance_id() == instance_id_;
}

Duration LeaderLease::get_max_duration() const { return config_.gc_grace + config_.lease_ttl; }

void LeaderLease::write_renewal(State& state) const {
  const std::int64_t now_ms = shared_.get_store_time_ms();
  std::int64_t next_work_ms = now_ms;
  if (!state.has_round_ended()) {
    proto::RoundProgress& progress = *state.collector.mutable_progress();
    progress.set_phase(progress_.phase);
    progress.set_done_count(progress_.done_count);
    progress.set_total_count(progress_.total_count);
  } else if (state.collector.pending_deletes().empty()) {
    const std::int64_t started_at_ms = state.collector.rounds().rbegin()->started_at_ms();
    next_work_ms =
        std::max(now_ms, std::min(now_ms, started_at_ms) + to_milliseconds(config_.gc_grace));
  }
  proto::CollectorLease& lease = *state.collector.mutable_lease();
  lease.set_holder(holder_name_);
  lease.set_instance_id(instance_id_);
  lease.set_expires_at_ms(next_work_ms + to_milliseconds(config_.lease_ttl));
}

}  // namespace blobpool::gc
