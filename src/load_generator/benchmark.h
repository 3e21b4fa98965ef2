#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/concurrency.h"
#include "base/io_threads.h"
#include "load_generator/durability_observer.h"
#include "load_generator/measurements.h"
#include "load_generator/part_registry.h"
#include "load_generator/workload.h"

namespace blobpool::bench {

/// Every reader follows every writer. Without readers, a part is read from its writer.
struct Fleet {
  std::vector<std::unique_ptr<MemberDriver>> writers;
  std::vector<std::unique_ptr<MemberDriver>> readers;
  /// The first writer, on connections of its own, so that the inserts of other tables do not wait
  /// for those of the hot table. Null if that writer is embedded.
  std::unique_ptr<MemberDriver> hot_table_writer;
};

struct BenchmarkOptions {
  Workload workload;
  Duration duration = 30s;
  /// Determines arrival times, tables and shapes. The bytes and table names are new in each run.
  std::uint64_t seed = 1;
  /// Larger parts are not read back.
  std::uint64_t max_read_part_size = UINT64_MAX;
  /// Bounds the generator's memory during an outage. It applies to writes and to reads separately.
  std::size_t max_pending_count = 200'000;
};

/// An open-loop load generator: operations start on a Poisson schedule whatever the members do,
/// and are timed from their scheduled start. Use it on the runtime's executor.
class Benchmark {
 public:
  /// Operations run on `threads`. All arguments must outlive the runtime's tasks.
  Benchmark(Runtime& runtime, IoThreads& threads, const Fleet& fleet, BenchmarkOptions options);

  /// Inserts one small part into every table.
  Task<Status> prefill_tables();
  /// Runs the workload, waits for the replicas, and checks each member's tables.
  Task<Report> run_workload();
  /// Starts no further operation.
  void stop_scheduling();
  Task<Status> drop_remaining_parts();

  [[nodiscard]] const Report& get_progress() const { return report_; }

 private:
  enum class Outcome : std::uint8_t { succeeded, skipped, wrong_answer };
  using Operation = std::function<Task<Result<Outcome>>(TimePoint scheduled_at)>;

  template <typename T>
  Task<T> run_on_io_thread(Task<T> task) {
    return run_on(threads_.get_next_executor(), std::move(task));
  }
  /// Starts `task`, which run_workload() waits for.
  void start_task(Task<> task, std::size_t& pending_count);
  /// Starts or sheds `operation`, and counts its outcome in the report under `kind`.
  void start_operation(const std::string& kind, Task<Result<Outcome>> operation,
                       std::size_t& pending_count);
  Task<> count_outcome(Task<Result<Outcome>> operation, OperationCounts& counts);
  Task<> schedule_operations(std::string kind, double rate, std::uint64_t stream_index,
                             std::size_t& pending_count, Operation operation);
  Outcome record_wrong_answer(std::string description);

  PartHandle create_part(std::size_t writer_index, std::size_t table_index, PartShape shape);
  Task<Status> send_insert(PartHandle part, std::vector<PartHandle> replaced_parts,
                           bool is_hot = false);
  Task<Result<Outcome>> insert_part(TimePoint scheduled_at, PlannedPart plan);
  Task<Result<Outcome>> drop_part();
  Task<Result<Outcome>> read_range(TimePoint scheduled_at);
  Task<Result<Outcome>> measure_replica_lag(PartHandle part, TimePoint acknowledged_at);
  MemberDriver& choose_reader(const TrackedPart& part);

  Task<Status> wait_for_replicas();
  Task<Status> check_tables(const MemberDriver& member, std::optional<std::size_t> writer_index);
  void summarize_samples();

  Runtime& runtime_;
  IoThreads& threads_;
  const Fleet& fleet_;
  const BenchmarkOptions options_;
  const std::uint64_t run_id_;
  PartPlanner planner_;
  SeededRandomGenerator random_;
  PartRegistry registry_;
  DurabilityObserver durability_observer_;
  std::uint64_t part_count_ = 0;
  TimePoint start_time_;
  TimePoint end_time_ = kNoDeadline;
  Condition end_time_changed_;
  Condition task_ended_;
  std::map<std::string, std::vector<Duration>> acknowledgement_latencies_;
  std::vector<Duration> replica_lags_;
  std::vector<Duration> read_latencies_;
  std::vector<Duration> schedule_delays_;
  std::size_t pending_write_count_ = 0;
  std::size_t pending_read_count_ = 0;
  Report report_;
};

}  // namespace blobpool::bench
