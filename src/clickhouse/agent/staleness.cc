#include "clickhouse/agent/staleness.h"

#include <algorithm>

#include "base/errors.h"

namespace blobpool::clickhouse {

void LoadPeriods::begin_load(TimePoint loaded_time, TimePoint now) {
  BLOBPOOL_ASSERT(!is_load_running());
  std::erase_if(periods_, [&](const Period& period) { return period.end_time <= loaded_time; });
  if (get_lag_without_loads(loaded_time, now) <= kMaxHealthyLag) periods_.push_back({now});
}

void LoadPeriods::end_load(TimePoint now) {
  if (is_load_running()) periods_.back().end_time = now;
}

Duration LoadPeriods::get_lag_without_loads(TimePoint loaded_time, TimePoint now) const {
  Duration lag = now - loaded_time;
  for (const auto& [start_time, end_time] : periods_)
    lag -= std::max(Duration(), std::min(end_time, now) - std::max(start_time, loaded_time));
  return lag;
}

}  // namespace blobpool::clickhouse
