#pragma once

#include <boost/describe/class.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "blobpool/result.h"
#include "blobpool/time.h"
#include "load_generator/workload.h"

namespace blobpool::bench {

/// The percentiles use the nearest rank, and are zero without samples.
struct LatencySummary {
  std::uint64_t count = 0;
  double p50_ms = 0;
  double p90_ms = 0;
  double p99_ms = 0;
  double max_ms = 0;
};
BOOST_DESCRIBE_STRUCT(LatencySummary, (), (count, p50_ms, p90_ms, p99_ms, max_ms))

LatencySummary summarize_latencies(std::vector<Duration> samples);

/// How the operations of one kind ended. After a run, the last four counts add up to the first.
struct OperationCounts {
  std::uint64_t scheduled = 0;
  std::uint64_t succeeded = 0;
  /// With an error or a wrong answer.
  std::uint64_t failed = 0;
  /// There was no part to use, or it was removed meanwhile.
  std::uint64_t skipped = 0;
  /// Never sent, because the generator had too many operations pending.
  std::uint64_t shed = 0;
};
BOOST_DESCRIBE_STRUCT(OperationCounts, (), (scheduled, succeeded, failed, skipped, shed))

/// What the store served during the run, for all its clients.
struct StoreUsage {
  std::map<std::string, std::uint64_t> requests;
  std::uint64_t bytes_received = 0;
  std::uint64_t bytes_sent = 0;
  double cost_usd = 0;
};
BOOST_DESCRIBE_STRUCT(StoreUsage, (), (requests, bytes_received, bytes_sent, cost_usd))

/// The result of a run. Each field's name is its JSON key; README.md defines them.
struct Report {
  Workload workload;
  /// The period in which operations were scheduled.
  double duration_seconds = 0;
  /// Until the last write ended.
  double elapsed_seconds = 0;
  /// The keys are "insert", "drop", "read", "lag_probe" and "durability_probe".
  std::map<std::string, OperationCounts> operations;
  std::uint64_t acknowledged_count = 0;
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t merge_count = 0;
  std::uint64_t drop_count = 0;
  std::uint64_t verified_bytes = 0;
  std::vector<std::uint64_t> acknowledged_bytes_by_second;
  std::vector<std::uint64_t> acknowledged_count_by_second;
  /// The keys are "all", "hot_table", "other_tables", and each shape's mean size in bytes, also
  /// with "_first" for the inserts into tables without an acknowledged one, or else "_later".
  std::map<std::string, LatencySummary> acknowledgement;
  LatencySummary replica_lag;
  LatencySummary replica_durability_lag;
  LatencySummary read;
  /// How late the load generator itself started operations.
  LatencySummary schedule_delay;
  std::optional<double> convergence_seconds;
  std::map<std::string, std::uint64_t> failures_by_code;
  std::map<std::string, std::uint64_t> retries_by_code;
  std::map<std::string, std::string> first_failure_by_code;
  std::uint64_t wrong_answer_count = 0;
  std::vector<std::string> first_wrong_answers;
  std::optional<StoreUsage> store;

  void record_acknowledgement(Duration time_since_start, std::uint64_t size);
  void record_failure(const Error& error);
  void record_wrong_answer(std::string description);
};
BOOST_DESCRIBE_STRUCT(Report, (),
                      (workload, duration_seconds, elapsed_seconds, operations, acknowledged_count,
                       acknowledged_bytes, merge_count, drop_count, verified_bytes,
                       acknowledged_bytes_by_second, acknowledged_count_by_second, acknowledgement,
                       replica_lag, replica_durability_lag, read, schedule_delay,
                       convergence_seconds, failures_by_code, retries_by_code,
                       first_failure_by_code, wrong_answer_count, first_wrong_answers, store))

}  // namespace blobpool::bench
