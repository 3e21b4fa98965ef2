#include "refs/head/lease.h"

#include <algorithm>

#include "base/errors.h"
#include "refs/head/head_swap.h"

namespace blobpool {
namespace {

// Beyond the p99.9 of a PUT, so writes that no client waits for are almost never hedged.
constexpr Duration kLateHedgeDelay = 500ms;
// Timer and scheduling noise must not cause hedges on a store with sub-millisecond latency.
constexpr Duration kMinHedgeDelay = 20ms;
constexpr double kLatencyEstimateStep = 1.05;

}  // namespace

Task<Result<std::shared_ptr<Lease>>> Lease::acquire(Pool& pool, EffectiveHead current,
                                                    StoreClock clock, Holder holder,
                                                    Generation generation) {
  auto lease = std::make_shared<Lease>(pool, std::move(current), clock);
  Head next = lease->head_;
  ++next.epoch;
  next.state = HeadState::mounted;
  next.holder = std::move(holder);
  next.generation = generation;
  next.lease_expires_at = {};
  // A mount that takes longer would leave too little of its lease.
  const TimePoint deadline = pool.get_runtime().get_time() + pool.get_config().lease_ttl / 2;
  CO_RETURN_IF_ERROR(co_await lease->renew(std::move(next), deadline, kLateHedgeDelay));
  co_return lease;
}

Lease::Lease(Pool& pool, EffectiveHead current, StoreClock clock)
    : pool_(pool),
      runtime_(pool.get_runtime()),
      head_(std::move(current.head)),
      etag_(std::move(current.etag)),
      clock_(clock) {}

bool Lease::is_valid() const { return runtime_.get_time() < expiry_time_; }

Status Lease::check_validity() const {
  if (is_valid()) return {};
  return make_error(ErrorCode::not_mounted, "the lease of epoch={} has ended", head_.epoch);
}

Duration Lease::get_margin() const {
  const TimePoint now = runtime_.get_time();
  return std::max(expiry_time_, now) - now;
}

Task<Status> Lease::write_head(Head next, bool is_urgent) {
  CO_RETURN_IF_ERROR(check_validity());
  next.commit_deadline = head_.lease_expires_at;
  next.confirmed_sequence = head_.get_sequence();
  // For a part whose blob is carried, this write is the whole latency, so it is hedged sooner.
  const Duration urgent_delay = next.carried_blobs.empty() ? write_latency_ : write_latency_ / 3;
  const Duration hedge_delay =
      is_urgent ? std::clamp(urgent_delay, kMinHedgeDelay, kLateHedgeDelay) : kLateHedgeDelay;
  co_return co_await renew(std::move(next), expiry_time_, hedge_delay);
}

Task<Status> Lease::renew(Head next, TimePoint deadline, Duration hedge_delay) {
  const PoolConfig& config = pool_.get_config();
  const TimePoint start_time = runtime_.get_time();
  next.lease_expires_at =
      std::max(next.lease_expires_at, clock_.get_lower_bound(start_time) +
                                          std::chrono::floor<WallTime::duration>(config.lease_ttl));
  Result<SwapResult> result =
      co_await swap_head(pool_, next, etag_, {deadline, renewal_time_, hedge_delay});
  const TimePoint now = runtime_.get_time();
  if (result && now >= deadline) {
    result = make_error(ErrorCode::outcome_unknown, "the head write was confirmed too late");
  }
  if (!result) {
    expiry_time_ = TimePoint::min();
    co_return std::unexpected(result.error());
  }

  head_ = std::move(next);
  etag_ = std::move(result->etag);
  head_size_ = result->head_size;
  clock_.add_reading(result->store_date, now);
  // A successor that sees no new ETag waits for one TTL on its own clock.
  expiry_time_ =
      std::min(clock_.get_earliest_time(head_.lease_expires_at),
               start_time + std::chrono::floor<Duration>(config.lease_ttl * (1 - kMaxClockDrift)));
  // The lease is shorter than a TTL by the uncertainty of the store's clock.
  renewal_time_ =
      start_time + std::min(config.get_renewal_interval(), (expiry_time_ - start_time) / 4);
  if (!runtime_.is_enforced(SafetyRule::holder_stops_first)) expiry_time_ += config.lease_ttl;
  const bool is_slower = now - start_time > write_latency_;
  write_latency_ = std::max<Duration>(
      1ms, from_seconds(to_seconds(write_latency_) *
                        (is_slower ? kLatencyEstimateStep : 1 / kLatencyEstimateStep)));
  co_return Status();
}

Task<Status> Lease::release(TimePoint deadline) {
  CO_RETURN_IF_ERROR(check_validity());
  expiry_time_ = TimePoint::min();
  Head next = head_;
  next.state = HeadState::released;
  next.commit_deadline.reset();
  next.confirmed_sequence = next.get_sequence();
  CO_RETURN_IF_ERROR(
      co_await swap_head(pool_, next, etag_, {deadline, TimePoint::min(), kLateHedgeDelay}));
  co_return Status();
}

}  // namespace blobpool
