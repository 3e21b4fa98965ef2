#pragma once

#include <vector>

#include "base/clock.h"

namespace blobpool::clickhouse {

/// A followed table is stale if ClickHouse lacks an older change.
inline constexpr Duration kMaxHealthyLag = 5s;

/// The periods in which ClickHouse loaded a new instance of one table. Every reader gets the same
/// change, and needs about the same time for that load, so it must not make them all unready.
///
/// A load counts only if the table was not stale at its start. So the backlog of a server that has
/// started, or was cut off, never does. In all methods, ClickHouse has every change that the writer
/// has made before `loaded_time`.
class LoadPeriods {
 public:
  void begin_load(TimePoint loaded_time, TimePoint now);
  /// Does nothing unless a load is running.
  void end_load(TimePoint now);
  [[nodiscard]] bool is_load_running() const {
    return !periods_.empty() && periods_.back().end_time == kNoDeadline;
  }
  /// After a failure, the table's lag may have a cause in this server.
  void clear_periods() { periods_.clear(); }

  /// Returns the time since `loaded_time` that is in no period.
  [[nodiscard]] Duration get_lag_without_loads(TimePoint loaded_time, TimePoint now) const;

 private:
  struct Period {
    TimePoint start_time;
    TimePoint end_time = kNoDeadline;
  };

  std::vector<Period> periods_;
};

}  // namespace blobpool::clickhouse
