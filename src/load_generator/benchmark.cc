#include "load_generator/benchmark.h"

#include <cmath>

namespace blobpool::bench {
namespace {

constexpr std::size_t kMergeWidth = 5;
constexpr PartShape kPrefillShape{.size = 4000, .file_count = 10};
constexpr std::size_t kPrefillConcurrency = 512;
constexpr std::size_t kDropBatchSize = 2000;
// After the replicas have converged. They commit within two seconds.
constexpr Duration kDurabilityTimeout = 10s;
// Each probe costs a request to a replica, so at high rates only a sample of parts gets one.
constexpr double kMaxLagProbeRate = 200;
constexpr double kMaxLagProbesPerPart = 4;
// Range lengths are log-uniform between these.
constexpr double kMinReadSize = 4 * kKiB;
constexpr double kMaxReadSize = kMiB;

std::string describe_part(const TrackedPart& part) {
  return fmt::format("table={} part={}", part.name.table, part.name.part);
}

}  // namespace

Benchmark::Benchmark(Runtime& runtime, IoThreads& threads, const Fleet& fleet,
                     BenchmarkOptions options)
    : runtime_(runtime),
      threads_(threads),
      fleet_(fleet),
      options_(std::move(options)),
      run_id_(runtime.get_random().generate_bits()),
      planner_(options_.workload, fleet.writers.size(), options_.seed),
      random_(~options_.seed),
      durability_observer_(runtime, threads),
      end_time_changed_(runtime),
      task_ended_(runtime) {
  // Generates the shared block of content before anything is timed.
  std::ignore = GeneratedFile().generate_range({0, 1});
}

Task<Status> Benchmark::prefill_tables() {
  const std::size_t writer_count = fleet_.writers.size();
  co_return co_await run_in_parallel(
      runtime_, writer_count * options_.workload.table_count, kPrefillConcurrency,
      [&](std::size_t index) {
        return send_insert(create_part(index % writer_count, index / writer_count, kPrefillShape),
                           {});
      });
}

Task<Report> Benchmark::run_workload() {
  const Workload& workload = options_.workload;
  bool is_finished = false;
  std::size_t observer_count = 0;
  if (!fleet_.readers.empty()) {
    start_task(
        durability_observer_.observe_replica(fleet_.readers.front()->get_client(), is_finished),
        observer_count);
  }
  start_time_ = runtime_.get_time();
  end_time_ = std::clamp(end_time_, start_time_, start_time_ + options_.duration);
  const auto start_stream = [&](std::string kind, double rate, std::uint64_t index,
                                std::size_t& count, Operation operation) {
    start_task(schedule_operations(std::move(kind), rate, index, count, std::move(operation)),
               count);
  };
  start_stream("insert", workload.part_rate, 1, pending_write_count_,
               [this](TimePoint time) { return insert_part(time, planner_.plan_next_part()); });
  start_stream("drop", workload.drop_rate, 2, pending_write_count_,
               [this](TimePoint) { return drop_part(); });
  start_stream("read", workload.read_rate, 3, pending_read_count_,
               std::bind_front(&Benchmark::read_range, this));

  co_await task_ended_.wait_until([&] { return pending_write_count_ == 0; });
  report_.workload = workload;
  report_.duration_seconds = to_seconds(end_time_ - start_time_);
  report_.elapsed_seconds = to_seconds(runtime_.get_time() - start_time_);
  Status status = co_await wait_for_replicas();
  co_await task_ended_.wait_until([&] { return pending_read_count_ == 0; });
  for (std::size_t index = 0; status && index < fleet_.writers.size(); ++index) {
    status = co_await check_tables(*fleet_.writers[index], index);
  }
  for (std::size_t index = 0; status && index < fleet_.readers.size(); ++index) {
    status = co_await check_tables(*fleet_.readers[index], std::nullopt);
  }
  if (!status) report_.record_failure(status.error());
  co_await durability_observer_.wait_until_durable(runtime_.get_time() + kDurabilityTimeout);
  is_finished = true;
  co_await task_ended_.wait_until([&] { return observer_count == 0; });
  summarize_samples();
  co_return report_;
}

void Benchmark::stop_scheduling() {
  end_time_ = std::min(end_time_, runtime_.get_time());
  end_time_changed_.notify_all();
}

Task<Status> Benchmark::drop_remaining_parts() {
  std::vector<std::vector<json::array>> batches(fleet_.writers.size());
  for (const PartHandle& part : registry_.list_remaining_parts()) {
    std::vector<json::array>& writer_batches = batches[part->writer_index];
    if (writer_batches.empty() || writer_batches.back().size() == kDropBatchSize) {
      writer_batches.emplace_back();
    }
    writer_batches.back().push_back(
        {{"op", "drop"}, {"table", part->name.table}, {"part", part->name.part}});
  }
  co_return co_await run_in_parallel(
      runtime_, batches.size(), batches.size(), [&](std::size_t index) -> Task<Status> {
        for (json::array& batch : batches[index]) {
          const api::Client& client = fleet_.writers[index]->get_client();
          CO_RETURN_IF_ERROR(co_await client.commit_transaction(std::move(batch)));
        }
        co_return Status();
      });
}

void Benchmark::start_task(Task<> task, std::size_t& pending_count) {
  ++pending_count;
  runtime_.spawn([this, task = std::move(task), &pending_count]() mutable -> Task<> {
    co_await std::move(task);
    if (--pending_count == 0) task_ended_.notify_all();
  });
}

void Benchmark::start_operation(const std::string& kind, Task<Result<Outcome>> operation,
                                std::size_t& pending_count) {
  OperationCounts& counts = report_.operations[kind];
  ++counts.scheduled;
  if (pending_count < options_.max_pending_count) {
    start_task(count_outcome(std::move(operation), counts), pending_count);
  } else {
    ++counts.shed;
  }
}

Task<> Benchmark::count_outcome(Task<Result<Outcome>> operation, OperationCounts& counts) {
  const Result<Outcome> outcome = co_await std::move(operation);
  if (!outcome) report_.record_failure(outcome.error());
  if (outcome == Outcome::succeeded) {
    ++counts.succeeded;
  } else if (outcome == Outcome::skipped) {
    ++counts.skipped;
  } else {
    ++counts.failed;
  }
}

Benchmark::Outcome Benchmark::record_wrong_answer(std::string description) {
  report_.record_wrong_answer(std::move(description));
  return Outcome::wrong_answer;
}

Task<> Benchmark::schedule_operations(std::string kind, double rate, std::uint64_t stream_index,
                                      std::size_t& pending_count, Operation operation) {
  SeededRandomGenerator random(options_.seed + (stream_index << 32U));
  // Given their number, the arrivals of a Poisson process are uniform. Fixing the number removes
  // the variance of the offered load.
  const double period = to_seconds(options_.duration);
  double offset = 0;
  for (auto remaining_count = std::llround(rate * period); remaining_count > 0; --remaining_count) {
    const double quantile =
        std::pow(random.generate_fraction(), 1 / static_cast<double>(remaining_count));
    offset = period - ((period - offset) * quantile);
    const TimePoint time = start_time_ + from_seconds(offset);
    if (time > runtime_.get_time()) co_await end_time_changed_.wait(time);
    if (time > end_time_) co_return;
    schedule_delays_.push_back(runtime_.get_time() - time);
    start_operation(kind, operation(time), pending_count);
  }
}

PartHandle Benchmark::create_part(std::size_t writer_index, std::size_t table_index,
                                  PartShape shape) {
  const std::uint64_t number = ++part_count_;
  return std::make_shared<TrackedPart>(
      writer_index,
      PartName{fmt::format("bench_{:08x}_{}_{}", run_id_ >> 32U, writer_index, table_index),
               fmt::format("all_{0}_{0}_0", number)},
      PartContent{run_id_ + number, shape.size, shape.file_count});
}

Task<Status> Benchmark::send_insert(PartHandle part, std::vector<PartHandle> replaced_parts,
                                    bool is_hot) {
  std::vector<std::string> replaced_names;
  for (const PartHandle& replaced : replaced_parts) replaced_names.push_back(replaced->name.part);
  registry_.record_insert_sent(part);
  MemberDriver& writer = is_hot && fleet_.hot_table_writer ? *fleet_.hot_table_writer
                                                           : *fleet_.writers[part->writer_index];
  CO_ASSIGN_OR_RETURN(part->position, co_await run_on_io_thread(writer.insert_part(
                                          part->name, part->content, std::move(replaced_names))));
  registry_.record_insert_acknowledged(part, part->content.size <= options_.max_read_part_size);
  for (const PartHandle& replaced : replaced_parts) replaced->is_removal_acknowledged = true;
  if (!replaced_parts.empty()) ++report_.merge_count;
  co_return Status();
}

Task<Result<Benchmark::Outcome>> Benchmark::insert_part(TimePoint scheduled_at, PlannedPart plan) {
  const Workload& workload = options_.workload;
  const PartShape& shape = workload.shapes[plan.shape_index];
  const PartHandle part =
      create_part(plan.writer_index, plan.table_index, {plan.size, shape.file_count});
  const bool is_new_table = !registry_.has_acknowledged_insert(part->name.table);
  CO_RETURN_IF_ERROR(co_await send_insert(
      part, registry_.take_oldest_parts(part->name.table, plan.is_merge ? kMergeWidth : 0),
      plan.is_hot));

  const TimePoint now = runtime_.get_time();
  report_.record_acknowledgement(now - start_time_, plan.size);
  const std::string size = std::to_string(shape.size);
  for (const std::string& key :
       {std::string("all"), size, size + (is_new_table ? "_first" : "_later")})
    acknowledgement_latencies_[key].push_back(now - scheduled_at);
  if (workload.hot_table_share > 0) {
    acknowledgement_latencies_[plan.is_hot ? "hot_table" : "other_tables"].push_back(now -
                                                                                     scheduled_at);
  }
  if (fleet_.readers.empty()) co_return Outcome::succeeded;
  durability_observer_.record_acknowledgement(part->name.part);
  const double probe_count = std::min(kMaxLagProbesPerPart, kMaxLagProbeRate / workload.part_rate);
  for (auto count = static_cast<int>(probe_count + random_.generate_fraction()); count > 0;
       --count) {
    start_operation("lag_probe", measure_replica_lag(part, now), pending_read_count_);
  }
  co_return Outcome::succeeded;
}

Task<Result<Benchmark::Outcome>> Benchmark::drop_part() {
  const PartHandle chosen = registry_.choose_readable_part(random_);
  if (!chosen) co_return Outcome::skipped;
  const PartHandle part = registry_.take_oldest_parts(chosen->name.table, 1).front();
  const api::Client& client = fleet_.writers[part->writer_index]->get_client();
  CO_RETURN_IF_ERROR(co_await client.drop_part(part->name.table, part->name.part));
  part->is_removal_acknowledged = true;
  ++report_.drop_count;
  co_return Outcome::succeeded;
}

Task<Result<Benchmark::Outcome>> Benchmark::read_range(TimePoint scheduled_at) {
  const PartHandle part = registry_.choose_readable_part(random_);
  if (!part) co_return Outcome::skipped;
  // A uniform position in the part selects each file in proportion to its size.
  std::uint64_t offset = random_.generate_below(part->content.size);
  std::vector<GeneratedFile> files = part->content.list_files();
  auto file = files.begin();
  for (; offset >= file->size; ++file) offset -= file->size;
  const double length =
      kMinReadSize * std::pow(kMaxReadSize / kMinReadSize, random_.generate_fraction());
  const ByteRange range{offset, std::min(static_cast<std::uint64_t>(length), file->size - offset)};

  const Result<ByteChain> content = co_await run_on_io_thread(
      choose_reader(*part).read_range(part->name, file->path, range, part->position));
  const bool is_absent = has_error(content, ErrorCode::not_found);
  if (is_absent && part->is_removal_sent) co_return Outcome::skipped;
  if (is_absent) co_return record_wrong_answer(describe_part(*part) + " is absent");
  CO_RETURN_IF_ERROR(content);
  read_latencies_.push_back(runtime_.get_time() - scheduled_at);
  if (!co_await runtime_.offload([&] { return file->has_content(range, *content); })) {
    co_return record_wrong_answer(fmt::format("{} path={} has other bytes at offset={} length={}",
                                              describe_part(*part), file->path, range.offset,
                                              range.length));
  }
  report_.verified_bytes += range.length;
  co_return Outcome::succeeded;
}

Task<Result<Benchmark::Outcome>> Benchmark::measure_replica_lag(PartHandle part,
                                                                TimePoint acknowledged_at) {
  const auto listing =
      co_await choose_reader(*part).get_client().fetch_document<api::PartListDocument>(
          {.segments = {"v1", "tables", part->name.table, "parts"},
           .query = {{"prefix", part->name.part}, {"min_position", part->position}}});
  CO_RETURN_IF_ERROR(listing);
  replica_lags_.push_back(runtime_.get_time() - acknowledged_at);
  if (listing->parts.empty() && !part->is_removal_sent) {
    co_return record_wrong_answer(describe_part(*part) + " is not listed at its position");
  }
  co_return Outcome::succeeded;
}

MemberDriver& Benchmark::choose_reader(const TrackedPart& part) {
  if (fleet_.readers.empty()) return *fleet_.writers[part.writer_index];
  return *fleet_.readers[random_.generate_below(fleet_.readers.size())];
}

Task<Status> Benchmark::wait_for_replicas() {
  constexpr std::size_t kMaxConcurrency = 64;
  const TimePoint start_time = runtime_.get_time();
  const auto wait_for_writer = [&](std::size_t writer_index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto changes,
                        co_await fleet_.writers[writer_index]->get_client().read_changes("", 0s));
    co_return co_await run_in_parallel(
        runtime_, fleet_.readers.size(), kMaxConcurrency, [&](std::size_t index) -> Task<Status> {
          CO_RETURN_IF_ERROR(co_await fleet_.readers[index]->get_client().send(
              {.segments = {"v1", "tables"},
               .query = {{"limit", "1"}, {"min_position", changes.position}}}));
          co_return Status();
        });
  };
  CO_RETURN_IF_ERROR(
      co_await run_in_parallel(runtime_, fleet_.writers.size(), kMaxConcurrency, wait_for_writer));
  report_.convergence_seconds = to_seconds(runtime_.get_time() - start_time);
  co_return Status();
}

Task<Status> Benchmark::check_tables(const MemberDriver& member,
                                     std::optional<std::size_t> writer_index) {
  CO_ASSIGN_OR_RETURN(const auto listing, co_await member.get_client().list_tables());
  for (std::string& description : registry_.find_contradictions(listing.tables, writer_index)) {
    report_.record_wrong_answer(std::move(description));
  }
  co_return Status();
}

void Benchmark::summarize_samples() {
  for (const auto& [name, samples] : acknowledgement_latencies_) {
    report_.acknowledgement[name] = summarize_latencies(samples);
  }
  report_.replica_lag = summarize_latencies(replica_lags_);
  report_.replica_durability_lag = summarize_latencies(durability_observer_.get_lags());
  if (!fleet_.readers.empty()) {
    const std::uint64_t observed_count = report_.replica_durability_lag.count;
    report_.operations["durability_probe"] = {
        .scheduled = report_.acknowledged_count,
        .succeeded = observed_count,
        .failed = report_.acknowledged_count - observed_count};
  }
  report_.read = summarize_latencies(read_latencies_);
  report_.schedule_delay = summarize_latencies(schedule_delays_);
}

}  // namespace blobpool::bench
