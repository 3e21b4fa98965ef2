#include "refs/head/store_clock.h"

#include "refs/head/stamps.h"

namespace blobpool {

StoreClock::StoreClock(const StoreDate& reading, TimePoint now)
    : lower_bound_(reading.date),
      lower_bound_time_(now),
      upper_bound_(reading.date + kStampResolution),
      upper_bound_time_(reading.sent_at) {}

void StoreClock::add_reading(const StoreDate& reading, TimePoint now) {
  const StoreClock other(reading, now);
  const bool is_contradicted = other.get_lower_bound(now) > get_upper_bound(now) ||
                               other.get_upper_bound(now) < get_lower_bound(now);
  if (is_contradicted || other.get_lower_bound(now) > get_lower_bound(now)) {
    lower_bound_ = other.lower_bound_;
    lower_bound_time_ = other.lower_bound_time_;
  }
  if (is_contradicted || other.get_upper_bound(now) < get_upper_bound(now)) {
    upper_bound_ = other.upper_bound_;
    upper_bound_time_ = other.upper_bound_time_;
  }
}

WallTime StoreClock::get_lower_bound(TimePoint now) const {
  return lower_bound_ +
         std::chrono::floor<WallTime::duration>((now - lower_bound_time_) * (1 - kMaxClockDrift));
}

WallTime StoreClock::get_upper_bound(TimePoint now) const {
  return upper_bound_ +
         std::chrono::ceil<WallTime::duration>((now - upper_bound_time_) * (1 + kMaxClockDrift));
}

TimePoint StoreClock::get_earliest_time(WallTime store_time) const {
  return upper_bound_time_ +
         std::chrono::floor<Duration>((store_time - upper_bound_) / (1 + kMaxClockDrift));
}

}  // namespace blobpool
