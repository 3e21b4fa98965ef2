// The checks of what the tuning assumes of a store's speed.

#include <absl/crc/crc32c.h>

#include "store/check/checks.h"
#include "store/scheduler/scheduler_tuning.h"

namespace blobpool::store_check {
namespace {

// A measurement starts no request after this long.
constexpr Duration kMeasurementDuration = 2s;
constexpr std::size_t kOverlapPairCount = 8;
constexpr std::size_t kMaxCommitCount = 100;
constexpr std::size_t kMaxLatencySampleCount = 200;
constexpr std::size_t kLatencyConcurrency = 8;
constexpr std::size_t kSmallObjectSize = 44'000;
constexpr std::size_t kLargeObjectSize = 8 * kMiB;
constexpr std::size_t kTransferConcurrency = 16;
constexpr std::size_t kTransferCountPerConnection = 3;

struct Measurement {
  [[nodiscard]] Duration get_percentile(std::size_t rank) const {
    return latencies.at(latencies.size() * rank / 100);
  }

  /// Sorted, and not empty.
  std::vector<Duration> latencies;
  double calls_per_second = 0;
};

/// Calls `send` with consecutive indexes from 0.
template <typename Send>
Task<Result<Measurement>> measure_calls(Runtime& runtime, std::size_t max_count,
                                        std::size_t concurrency, Send send) {
  Measurement measurement;
  const TimePoint start_time = runtime.get_time();
  const auto measure_call = [&](std::size_t index) -> Task<Status> {
    const TimePoint sent_at = runtime.get_time();
    if (index > 0 && sent_at >= start_time + kMeasurementDuration) co_return Status();
    CO_RETURN_IF_ERROR(co_await send(index));
    measurement.latencies.push_back(runtime.get_time() - sent_at);
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await run_in_parallel(runtime, max_count, concurrency, measure_call));
  std::ranges::sort(measurement.latencies);
  measurement.calls_per_second = static_cast<double>(measurement.latencies.size()) /
                                 to_seconds(runtime.get_time() - start_time);
  co_return measurement;
}

/// Measures the PUTs of new, incompressible objects, and then their GETs.
Task<Result<std::map<std::string, Measurement>>> measure_transfers(const Context& context,
                                                                   std::size_t size,
                                                                   std::size_t max_count,
                                                                   std::size_t concurrency) {
  SeededRandomGenerator random(size);
  std::string content(size, '\0');
  std::ranges::generate(content, [&] { return static_cast<char>(random.generate_bits()); });
  const Bytes body(std::move(content));
  const auto checksum = static_cast<std::uint32_t>(absl::ComputeCrc32c(body.get_view()));
  const auto make_key = [&](std::size_t index) {
    return fmt::format("{}transfer-{}-{}-{}", context.directory, size, concurrency, index);
  };
  const auto put_object = [&](std::size_t index) {
    return context.put_object({.key = make_key(index), .body = body, .body_crc32c = checksum});
  };
  CO_ASSIGN_OR_RETURN(const Measurement puts,
                      co_await measure_calls(context.runtime, max_count, concurrency, put_object));
  const auto get_object = [&](std::size_t index) {
    return context.get_object({make_key(index % puts.latencies.size())});
  };
  CO_ASSIGN_OR_RETURN(const Measurement gets,
                      co_await measure_calls(context.runtime, max_count, concurrency, get_object));
  co_return std::map<std::string, Measurement>{{"put", puts}, {"get", gets}};
}

}  // namespace

// Each pair has its own key, because some stores queue the writers of one key for seconds.
Task<Result<StoreCheck>> measure_conflicts(const Context& context) {
  double conflict_count = 0;
  const auto send_write = [&](std::size_t index) -> Task<Status> {
    const std::string key = fmt::format("{}conflict-{}", context.directory, index / 2);
    const Result<PutReply> reply = co_await context.put_object(
        {.key = key, .body = Bytes(key), .if_absent = true, .reports_conflict = true});
    if (has_error(reply, ErrorCode::conflict)) {
      ++conflict_count;
    } else if (!has_error(reply, ErrorCode::precondition_failed)) {
      CO_RETURN_IF_ERROR(reply);
    }
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await run_in_parallel(context.runtime, 2 * kOverlapPairCount,
                                              2 * kOverlapPairCount, send_write));
  co_return StoreCheck{
      .message = fmt::format("{} of {} pairs of overlapping conditional PUTs got a 409{}",
                             conflict_count, kOverlapPairCount,
                             conflict_count > 0 ? ", so members will not hedge their commits" : ""),
      .measurements = {{"conflict_count", conflict_count}}};
}

Task<Result<StoreCheck>> measure_commit_rate(const Context& context) {
  const std::string key = context.directory + "commits";
  CO_ASSIGN_OR_RETURN(PutReply version, co_await context.put_object({key}));
  const auto commit_version = [&](std::size_t index) -> Task<Status> {
    auto reply = co_await context.put_object(
        {.key = key, .body = Bytes(std::to_string(index)), .if_match = version.etag});
    if (has_error(reply, ErrorCode::precondition_failed)) {
      co_return make_error(ErrorCode::outcome_unknown, "a reply was lost: {}",
                           reply.error().message);
    }
    CO_ASSIGN_OR_RETURN(version, std::move(reply));
    co_return Status();
  };
  CO_ASSIGN_OR_RETURN(const Measurement commits,
                      co_await measure_calls(context.runtime, kMaxCommitCount, 1, commit_version));
  const bool is_slow = commits.get_percentile(50) > SchedulerTuning().small_overdue_age;
  co_return StoreCheck{
      .outcome = is_slow ? CheckOutcome::warning : CheckOutcome::passed,
      .message = fmt::format("{:.1f} conditional PUTs/s on one key; an insert waits for one or two",
                             commits.calls_per_second),
      .measurements = {{"commits_per_second", commits.calls_per_second}}};
}

Task<Result<StoreCheck>> measure_latency(const Context& context) {
  CO_ASSIGN_OR_RETURN(auto operations,
                      co_await measure_transfers(context, kSmallObjectSize, kMaxLatencySampleCount,
                                                 kLatencyConcurrency));
  const auto list_keys = [&](std::size_t /*index*/) {
    return context.list_keys({.prefix = context.directory});
  };
  CO_ASSIGN_OR_RETURN(operations["list"],
                      co_await measure_calls(context.runtime, kMaxLatencySampleCount,
                                             kLatencyConcurrency, list_keys));
  const Duration overdue_age = SchedulerTuning().small_overdue_age;
  StoreCheck check{.message =
                       fmt::format("p50 / p99 with {} KB objects:", kSmallObjectSize / 1000)};
  for (const auto& [name, measurement] : operations) {
    const double p50 = check.measurements[name + "_p50_ms"] =
        to_seconds(measurement.get_percentile(50)) * 1e3;
    const double p99 = check.measurements[name + "_p99_ms"] =
        to_seconds(measurement.get_percentile(99)) * 1e3;
    check.message += fmt::format(" {} {:.0f} / {:.0f} ms,", name, p50, p99);
    if (measurement.get_percentile(99) > overdue_age) check.outcome = CheckOutcome::warning;
  }
  check.message.pop_back();
  if (check.outcome == CheckOutcome::warning) {
    check.message +=
        fmt::format("; members take over {} s as a sign of overload", to_seconds(overdue_age));
  }
  co_return check;
}

Task<Result<StoreCheck>> measure_throughput(const Context& context) {
  const SchedulerTuning tuning;
  StoreCheck check;
  for (const std::size_t concurrency : {std::size_t{1}, kTransferConcurrency}) {
    CO_ASSIGN_OR_RETURN(
        const auto operations,
        co_await measure_transfers(context, kLargeObjectSize,
                                   concurrency * kTransferCountPerConnection, concurrency));
    check.message +=
        concurrency == 1 ? "one connection:" : fmt::format("; {} connections:", concurrency);
    for (const auto& [name, measurement] : operations) {
      const double rate = measurement.calls_per_second * kLargeObjectSize;
      check.measurements[fmt::format("{}_{}_bytes_per_second",
                                     concurrency == 1 ? "single" : "parallel", name)] = rate;
      check.message += fmt::format(" {} {:.0f} MB/s,", name, rate / 1e6);
      if (measurement.get_percentile(50) > tuning.get_overdue_age(kLargeObjectSize)) {
        check.outcome = CheckOutcome::warning;
      }
    }
    check.message.pop_back();
    if (check.outcome == CheckOutcome::warning) {
      check.message += fmt::format("; members limit their transfers below {} MB/s for each",
                                   tuning.overdue_byte_rate / 1e6);
      break;
    }
  }
  co_return check;
}

}  // namespace blobpool::store_check
