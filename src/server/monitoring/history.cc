#include "server/monitoring/history.h"

#include <algorithm>
#include <utility>

#include "server/pool_documents.h"

namespace blobpool::server {
namespace {

// Resolves a renewal interval of 3 s. Half an hour of samples takes 230 KB.
constexpr std::int64_t kSampleIntervalMs = 1000;
constexpr std::size_t kMaxSampleCount = 1800;

}  // namespace

void History::record_observation(const MemberObservation& observation, WallTime time) {
  const MemberStatistics& statistics = observation.status.statistics;
  Sample sample{.time_ms = time.time_since_epoch().count(),
                .lease_margin_seconds = to_seconds(statistics.refs.lease_margin),
                .lane_depth = statistics.refs.lane_depth,
                .transaction_count = statistics.refs.transaction_count,
                .written_bytes = statistics.blobs.written_bytes,
                .deduplicated_bytes = statistics.blobs.deduplicated_bytes,
                .read_bytes = statistics.blobs.read_bytes};
  for (const FollowStatistics& source : statistics.replication.sources) {
    sample.replica_lag_seconds = std::max(sample.replica_lag_seconds, to_seconds(source.lag));
  }
  for (const RequestClassStatistics& request_class : statistics.store.classes) {
    sample.store_request_count += request_class.attempt_count;
    sample.throttled_request_count += request_class.throttled_count;
    sample.failed_request_count += request_class.failed_count;
  }
  sample.put_count = statistics.store.operations.put_count;
  sample.get_count = statistics.store.operations.get_count;
  for (const api::OperationDocument& operation : describe_operations(statistics.store.operations))
    sample.cost_usd += operation.cost_usd;
  if (observation.collector) {
    sample.pool_physical_bytes = observation.collector->indexed_bytes;
    sample.gc_backlog_bytes = observation.collector->backlog_bytes;
  }

  const std::scoped_lock lock(mutex_);
  // After the clock has jumped back, the samples from its former future would break the order.
  while (!samples_.empty() && samples_.back().time_ms > sample.time_ms) samples_.pop_back();
  if (!samples_.empty() && sample.time_ms - samples_.back().time_ms < kSampleIntervalMs) return;
  samples_.push_back(sample);
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
}

json::value History::describe_samples(std::uint64_t after_time_ms) const {
  json::array samples;
  const std::scoped_lock lock(mutex_);
  for (const Sample& sample : samples_) {
    if (std::cmp_greater(sample.time_ms, after_time_ms))
      samples.push_back(json::value_from(sample));
  }
  return {{"samples", std::move(samples)}};
}

}  // namespace blobpool::server
