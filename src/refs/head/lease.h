#pragma once

#include <memory>

#include "refs/head/head_store.h"
#include "refs/head/store_clock.h"

namespace blobpool {

/// The right to write a namespace's head, for one epoch.
///
/// The holder stops first: a lease is invalid before any other process can find it expired. Once it
/// is invalid it never becomes valid again.
class Lease {
 public:
  /// Mounts by replacing `current` with a head of the next epoch. The caller has checked that a
  /// takeover is allowed. `clock` has a reading no older than `current`.
  static Task<Result<std::shared_ptr<Lease>>> acquire(Pool& pool, EffectiveHead current,
                                                      StoreClock clock, Holder holder,
                                                      Generation generation);

  Lease(Pool& pool, EffectiveHead current, StoreClock clock);

  [[nodiscard]] bool is_valid() const;
  /// `not_mounted` unless the lease is valid.
  [[nodiscard]] Status check_validity() const;
  [[nodiscard]] Duration get_margin() const;
  /// When the next head write is due even if there is nothing to commit.
  [[nodiscard]] TimePoint get_renewal_time() const { return renewal_time_; }

  /// The newest confirmed version.
  [[nodiscard]] const Head& get_head() const { return head_; }
  [[nodiscard]] std::uint64_t get_head_size() const { return head_size_; }
  /// A running estimate of the median duration of a head write.
  [[nodiscard]] Duration get_write_latency() const { return write_latency_; }

  /// Writes a successor of get_head(), which renews the lease. One write may be pending. An urgent
  /// write is hedged early. An error ends the lease, and leaves the write's outcome unknown.
  Task<Status> write_head(Head next, bool is_urgent);

  /// Ends the lease, and lets another process mount at once. No write may be pending.
  Task<Status> release(TimePoint deadline);

 private:
  /// Writes `next` with a new lease.
  Task<Status> renew(Head next, TimePoint deadline, Duration hedge_delay);

  Pool& pool_;
  Runtime& runtime_;
  Head head_;
  std::string etag_;
  std::uint64_t head_size_ = 0;
  StoreClock clock_;
  TimePoint expiry_time_ = TimePoint::min();
  TimePoint renewal_time_ = TimePoint::min();
  Duration write_latency_ = 70ms;
};

}  // namespace blobpool
