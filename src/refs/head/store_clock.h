#pragma once

#include "blobpool/time.h"
#include "store/object_store.h"

namespace blobpool {

/// The relative difference in rate that the protocol allows between any two clocks.
inline constexpr double kMaxClockDrift = 0.01;

/// Bounds on the store's clock, from the Date of its replies and the local monotonic clock.
class StoreClock {
 public:
  /// `now` is no earlier than the arrival of the reply.
  StoreClock(const StoreDate& reading, TimePoint now);

  /// Narrows the bounds, or replaces them if the reading contradicts them.
  void add_reading(const StoreDate& reading, TimePoint now);

  [[nodiscard]] WallTime get_lower_bound(TimePoint now) const;
  [[nodiscard]] WallTime get_upper_bound(TimePoint now) const;
  /// The earliest local time at which the store's clock can show `store_time`.
  [[nodiscard]] TimePoint get_earliest_time(WallTime store_time) const;

 private:
  /// The store's clock showed at least `lower_bound_` at `lower_bound_time_`, and at most
  /// `upper_bound_` at `upper_bound_time_`.
  WallTime lower_bound_;
  TimePoint lower_bound_time_;
  WallTime upper_bound_;
  TimePoint upper_bound_time_;
};

}  // namespace blobpool
