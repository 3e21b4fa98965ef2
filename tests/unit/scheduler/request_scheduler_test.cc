#include "store/scheduler/request_scheduler.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/concurrency.h"
#include "support/store_fixture.h"

namespace blobpool {
namespace {

using emulator::FaultKind;
using emulator::FaultOperation;

class RequestSchedulerTest : public ::testing::Test, public testing::StoreFixture {
 protected:
  RequestSchedulerTest() { bucket.put_body("object", Bytes(std::string(8 * kMiB, 'x'))); }
  ~RequestSchedulerTest() override { time.stop(); }

  RequestOptions make_options(RequestClass request_class, Duration timeout = 20s) const {
    return {request_class, time.get_time() + timeout};
  }
  Task<Result<GetReply>> read_range(std::uint64_t length, Duration timeout = 20s) {
    return scheduler->get_object({"object", ByteRange{0, length}},
                                 make_options(RequestClass::read, timeout));
  }
  Task<Result<PutReply>> put_key(RequestClass request_class, bool is_conditional = false) {
    return scheduler->put_object({.key = "key", .body = Bytes("body"), .if_absent = is_conditional},
                                 make_options(request_class));
  }
  /// Returns the latencies of `count` calls, sorted.
  std::vector<Duration> measure_latencies(std::size_t count, std::size_t concurrency,
                                          const std::function<Task<Status>()>& call) {
    std::vector<Duration> latencies;
    const Status status =
        time.run(run_in_parallel(runtime, count, concurrency, [&](std::size_t) -> Task<Status> {
          const TimePoint start_time = time.get_time();
          CO_RETURN_IF_ERROR(co_await call());
          latencies.push_back(time.get_time() - start_time);
          co_return Status();
        }));
    EXPECT_TRUE(status.has_value()) << status.error().message;
    std::ranges::sort(latencies);
    return latencies;
  }
  std::vector<Duration> measure_reads(std::size_t count, std::size_t concurrency,
                                      std::uint64_t length) {
    return measure_latencies(count, concurrency, [&]() -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await read_range(length));
      co_return Status();
    });
  }
  std::vector<std::string> put_keys(int count) {
    for (int index = 0; index < count; ++index) {
      bucket.put_body(fmt::format("garbage/{}", index), Bytes("x"));
    }
    return bucket.list_keys("garbage/");
  }
  [[nodiscard]] std::uint64_t get_request_count() const {
    return bucket.get_report().total.get_total_count();
  }

  std::unique_ptr<RequestScheduler> scheduler = RequestScheduler::create(runtime, store);
};

TEST_F(RequestSchedulerTest, RetriesTransientErrors) {
  bucket.add_fault({.kind = FaultKind::throttle, .max_count = 2});
  bucket.add_fault({.kind = FaultKind::lost_reply, .skip_count = 2, .max_count = 1});
  EXPECT_TRUE(time.run(put_key(RequestClass::upload)).has_value());
  const RequestClassStatistics statistics = scheduler->get_statistics().classes.at(3);
  EXPECT_EQ(statistics.name, "upload");
  EXPECT_EQ(statistics.attempt_count, 4);
  EXPECT_EQ(statistics.throttled_count, 2);
  EXPECT_EQ(statistics.failed_count, 1);
}

TEST_F(RequestSchedulerTest, DoesNotRetryPermanentError) {
  EXPECT_TRUE(has_error(time.run(scheduler->get_object({"absent"}, {})), ErrorCode::not_found));
  EXPECT_EQ(get_request_count(), 1);
}

TEST_F(RequestSchedulerTest, SendsConditionalPutAndRenewalOnce) {
  bucket.add_fault({.kind = FaultKind::lost_reply, .max_count = 1});
  EXPECT_TRUE(has_error(time.run(put_key(RequestClass::metadata, /*is_conditional=*/true)),
                        ErrorCode::outcome_unknown));
  bucket.add_fault({.kind = FaultKind::throttle});
  EXPECT_TRUE(has_error(time.run(put_key(RequestClass::renewal)), ErrorCode::throttled));
  EXPECT_EQ(get_request_count(), 2);
}

TEST_F(RequestSchedulerTest, ReportsUnknownOutcomeOnlyForConditionalPutAtDeadline) {
  bucket.add_fault({.kind = FaultKind::stall, .delay = 1h});
  const TimePoint start_time = time.get_time();
  EXPECT_TRUE(has_error(time.run(put_key(RequestClass::metadata, /*is_conditional=*/true)),
                        ErrorCode::outcome_unknown));
  EXPECT_TRUE(has_error(time.run(put_key(RequestClass::upload)), ErrorCode::storage_unavailable));
  EXPECT_EQ(time.get_time() - start_time, 40s);
}

TEST_F(RequestSchedulerTest, FailsLostConditionalPutWhenStallEnds) {
  bucket.add_fault({.kind = FaultKind::stall, .duration = 5s, .delay = 1h});
  const TimePoint start_time = time.get_time();
  EXPECT_TRUE(has_error(time.run(put_key(RequestClass::renewal, /*is_conditional=*/true)),
                        ErrorCode::outcome_unknown));
  EXPECT_LT(time.get_time() - start_time, 5600ms);
}

TEST_F(RequestSchedulerTest, RepeatsSingleStalledAttempt) {
  for (const std::uint64_t length : {kKiB, 8 * kMiB}) {
    bucket.add_fault({.kind = FaultKind::stall, .max_count = 1, .delay = 1h});
    EXPECT_LT(measure_reads(1, 1, length).back(), 2s);
  }
}

TEST_F(RequestSchedulerTest, StoreWithHighLatencyMakesProgressWithoutDuplicates) {
  bucket.add_fault({.kind = FaultKind::stall, .delay = 3s});
  EXPECT_LT(measure_reads(500, 50, kKiB).back(), 10s);
  EXPECT_EQ(scheduler->get_statistics().classes.at(2).attempt_count, 500);
  EXPECT_TRUE(time.run(put_key(RequestClass::metadata, /*is_conditional=*/true)).has_value());
}

TEST_F(RequestSchedulerTest, LateLargeTransfersRunInParallelIfThatDoesNotSlowThem) {
  bucket.add_fault({.kind = FaultKind::stall, .delay = 3s});
  const TimePoint start_time = time.get_time();
  measure_latencies(300, 16, [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await read_range(8 * kMiB, 5min));
    co_return Status();
  });
  EXPECT_LT(to_seconds(time.get_time() - start_time), 120);  // One at a time, they take 940 s.
}

TEST_F(RequestSchedulerTest, StoreWithLowBandwidthMakesProgress) {
  bucket.add_fault({.kind = FaultKind::bandwidth, .bytes_per_second = 1e6});
  const TimePoint start_time = time.get_time();
  measure_reads(20, 1, 8 * kMiB);
  EXPECT_LT(to_seconds(time.get_time() - start_time), 1.15 * 20 * 8 * kMiB / 1e6);
}

TEST_F(RequestSchedulerTest, ThrottledClassDoesNotDelayOthers) {
  bucket.add_fault({.kind = FaultKind::throttle, .operations = {FaultOperation::put}});
  for (int index = 0; index < 500; ++index) {
    runtime.spawn([&]() -> Task<> { (void)co_await put_key(RequestClass::upload); });
  }
  EXPECT_LT(measure_reads(2000, 100, kKiB).back(), 300ms);
}

class SlowRequestKindTest : public RequestSchedulerTest,
                            public ::testing::WithParamInterface<Duration> {
 protected:
  /// Starts a call every `interval`, and records in `max_latency` how long the slowest has taken.
  template <typename Send>
  void start_calls(Duration interval, Duration& max_latency, Send send) {
    runtime.spawn([=, this, &max_latency]() -> Task<> {
      for (;; co_await runtime.sleep_for(interval)) {
        runtime.spawn([=, this, &max_latency]() -> Task<> {
          const TimePoint start_time = time.get_time();
          (void)co_await send();
          max_latency = std::max(max_latency, time.get_time() - start_time);
        });
      }
    });
  }

  Duration slow_latency_{};
  Duration other_latency_{};
};

TEST_P(SlowRequestKindTest, ConditionalPutsDoNotStarveTheirClass) {
  bucket.add_fault({.kind = FaultKind::stall,
                    .operations = {FaultOperation::conditional_put},
                    .delay = GetParam()});
  start_calls(300ms, slow_latency_, [&] { return put_key(RequestClass::metadata, true); });
  start_calls(3s, slow_latency_, [&] { return put_key(RequestClass::renewal, true); });
  start_calls(1s, other_latency_, [&] { return put_key(RequestClass::metadata); });
  start_calls(1s, other_latency_, [&] { return scheduler->get_object({"key"}, {}); });
  time.run_for(5min);
  EXPECT_LT(to_seconds(other_latency_), 0.5);
}

TEST_P(SlowRequestKindTest, SlowUploadsKeepTheirThroughput) {
  bucket.add_fault(
      {.kind = FaultKind::stall, .operations = {FaultOperation::put}, .delay = GetParam()});
  start_calls(GetParam() / 10, slow_latency_, [&] {
    return scheduler->put_object({.key = "key"},
                                 make_options(RequestClass::upload, 20 * GetParam()));
  });
  start_calls(1s, other_latency_, [&] { return read_range(1); });
  time.run_for(100 * GetParam());
  EXPECT_LT(to_seconds(slow_latency_), to_seconds(15 * GetParam()));
  EXPECT_LT(to_seconds(other_latency_), 0.5);
}

INSTANTIATE_TEST_SUITE_P(Delays, SlowRequestKindTest, ::testing::Values(1s, 5s, 30s));

TEST_F(RequestSchedulerTest, RemembersAConflictForAMinute) {
  EXPECT_FALSE(scheduler->rejects_overlapping_writes());
  bucket.add_fault({.kind = FaultKind::error, .max_count = 1, .status = 409});
  EXPECT_TRUE(has_error(time.run(put_key(RequestClass::metadata, /*is_conditional=*/true)),
                        ErrorCode::outcome_unknown));
  EXPECT_TRUE(scheduler->rejects_overlapping_writes());
  time.run_for(1min);
  EXPECT_FALSE(scheduler->rejects_overlapping_writes());
}

TEST_F(RequestSchedulerTest, NewCallOvertakesStaleBacklog) {
  bucket.add_fault({.kind = FaultKind::throttle, .max_requests_per_second = 20});
  for (int index = 0; index < 2000; ++index) {
    runtime.spawn([&]() -> Task<> { (void)co_await read_range(1); });
  }
  time.run_for(11s);
  EXPECT_LT(measure_reads(1, 1, kKiB).back(), 2s);
  EXPECT_GT(scheduler->get_statistics().classes.at(2).queued_count, 1000);
}

TEST_F(RequestSchedulerTest, FirstSuccessAfterOutageRestoresEveryClass) {
  bucket.add_fault({.kind = FaultKind::throttle});
  EXPECT_FALSE(time.run(read_range(1)).has_value());
  bucket.remove_all_faults();
  EXPECT_TRUE(time.run(put_key(RequestClass::renewal)).has_value());
  EXPECT_LT(measure_reads(16, 16, kKiB).back(), 150ms);
}

TEST_F(RequestSchedulerTest, RunOfSuccessesRestoresOtherClasses) {
  bucket.add_fault({.kind = FaultKind::throttle, .max_count = 12});
  EXPECT_TRUE(time.run(read_range(1)).has_value());
  measure_latencies(12, 12, [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await put_key(RequestClass::upload));
    co_return Status();
  });
  bucket.add_fault({.kind = FaultKind::stall, .delay = 300ms});
  EXPECT_LT(measure_reads(16, 16, kKiB).back(), 500ms);
}

TEST_F(RequestSchedulerTest, OverdueLargeTransfersDoNotDelaySmallOnes) {
  bucket.put_body("slow", Bytes(std::string(kMiB, 'x')));
  bucket.add_fault({.kind = FaultKind::stall, .key_prefix = "slow", .delay = 5s});
  for (int index = 0; index < 1000; ++index) {
    runtime.spawn([&]() -> Task<> {
      (void)co_await scheduler->get_object({"slow", ByteRange{0, kMiB}},
                                           make_options(RequestClass::read));
    });
  }
  time.run_for(500ms);
  EXPECT_LT(measure_reads(1000, 50, kKiB).back(), 300ms);
}

TEST_F(RequestSchedulerTest, FullQueueRefusesAtOnce) {
  bucket.add_fault({.kind = FaultKind::stall, .delay = 1h});
  for (int index = 0; index < 5000; ++index) {
    runtime.spawn([&]() -> Task<> { (void)co_await read_range(1); });
  }
  time.run_for(1ms);
  const TimePoint start_time = time.get_time();
  EXPECT_TRUE(has_error(time.run(read_range(1)), ErrorCode::overloaded));
  EXPECT_EQ(time.get_time(), start_time);
  bucket.remove_all_faults();
  EXPECT_TRUE(time.run(put_key(RequestClass::renewal)).has_value());
}

TEST_F(RequestSchedulerTest, HedgingShortensTailWithinBudget) {
  constexpr std::size_t kCount = 20'000;
  const std::vector<Duration> read_latencies = measure_reads(kCount, 8, kKiB);
  EXPECT_LT(read_latencies.at(kCount * 999 / 1000), 130ms);  // 158 ms without hedging.
  EXPECT_LT(get_request_count(), kCount * 106 / 100);

  const std::uint64_t read_request_count = get_request_count();
  const std::vector<Duration> put_latencies = measure_latencies(kCount, 8, [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await put_key(RequestClass::upload));
    co_return Status();
  });
  EXPECT_LT(put_latencies.at(kCount * 999 / 1000), 265ms);  // 282 ms without hedging.
  EXPECT_LT(get_request_count() - read_request_count, kCount * 103 / 100);
}

TEST_F(RequestSchedulerTest, DeletesFullBatchInOneRequest) {
  const Result<DeleteReply> reply = time.run(scheduler->delete_objects(put_keys(1000), {}));
  EXPECT_THAT(reply.value().failed_keys, ::testing::IsEmpty());
  EXPECT_THAT(bucket.list_keys("garbage/"), ::testing::IsEmpty());
  EXPECT_EQ(get_request_count(), 1);
}

TEST_F(RequestSchedulerTest, ThrottledDeleteIsSplitAndReportsRemainingKeys) {
  const std::vector<std::string> keys = put_keys(1000);
  bucket.add_fault({.kind = FaultKind::throttle, .max_count = 8});
  bucket.add_fault({.kind = FaultKind::throttle, .skip_count = 10});
  const Result<DeleteReply> reply =
      time.run(scheduler->delete_objects(keys, make_options(RequestClass::background)));
  EXPECT_THAT(reply.value().failed_keys.size(),
              ::testing::AllOf(::testing::Gt(0), ::testing::Lt(1000)));
  EXPECT_EQ(reply.value().failed_keys, bucket.list_keys("garbage/"));
}

}  // namespace
}  // namespace blobpool
