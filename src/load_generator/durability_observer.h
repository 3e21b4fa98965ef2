#pragma once

#include <absl/container/flat_hash_map.h>

#include "api/client.h"
#include "base/io_threads.h"
#include "base/runtime.h"

namespace blobpool::bench {

/// Measures the time from a part's acknowledgement until one replica's own ref to it is durable.
/// Part names must be unique across tables.
class DurabilityObserver {
 public:
  DurabilityObserver(Runtime& runtime, IoThreads& threads)
      : runtime_(runtime), threads_(threads), lag_recorded_(runtime) {}

  /// Follows the replica's changes until `is_finished` is set.
  Task<> observe_replica(const api::Client& replica, const bool& is_finished);
  void record_acknowledgement(const std::string& part);
  /// Waits until every acknowledged part has been seen on the replica, or until `deadline`.
  Task<> wait_until_durable(TimePoint deadline);

  [[nodiscard]] const std::vector<Duration>& get_lags() const { return lags_; }

 private:
  void record_event(const std::string& part, bool is_acknowledgement);

  Runtime& runtime_;
  IoThreads& threads_;
  /// The time of whichever of a part's two events came first.
  absl::flat_hash_map<std::string, TimePoint> first_event_times_;
  std::vector<Duration> lags_;
  std::size_t acknowledgement_count_ = 0;
  Condition lag_recorded_;
};

}  // namespace blobpool::bench
