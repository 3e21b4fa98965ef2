#pragma once

#include <deque>
#include <mutex>

#include "api/documents.h"
#include "server/monitoring/metrics.h"

namespace blobpool::server {

/// The member's main figures over the last half hour, for the status page's plots. Thread-safe.
class History {
 public:
  /// Keeps the observation unless the previous sample is too recent.
  void record_observation(const MemberObservation& observation, WallTime time);
  /// Returns {"samples": [...]}, oldest first, with those whose time_ms is above `after_time_ms`.
  [[nodiscard]] json::value describe_samples(std::uint64_t after_time_ms) const;

 private:
  /// Byte and request counts are totals since the process started.
  struct Sample {
    std::int64_t time_ms = 0;
    double lease_margin_seconds = 0;
    double replica_lag_seconds = 0;
    std::uint64_t lane_depth = 0;
    std::uint64_t transaction_count = 0;
    std::uint64_t written_bytes = 0;
    std::uint64_t deduplicated_bytes = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t store_request_count = 0;
    std::uint64_t put_count = 0;
    std::uint64_t get_count = 0;
    double cost_usd = 0;
    std::uint64_t throttled_request_count = 0;
    std::uint64_t failed_request_count = 0;
    std::uint64_t pool_physical_bytes = 0;
    std::uint64_t gc_backlog_bytes = 0;

    BOOST_DESCRIBE_CLASS(Sample, (),
                         (time_ms, lease_margin_seconds, replica_lag_seconds, lane_depth,
                          transaction_count, written_bytes, deduplicated_bytes, read_bytes,
                          store_request_count, put_count, get_count, cost_usd,
                          throttled_request_count, failed_request_count, pool_physical_bytes,
                          gc_backlog_bytes),
                         (), ())
  };

  mutable std::mutex mutex_;
  std::deque<Sample> samples_;
};

}  // namespace blobpool::server
