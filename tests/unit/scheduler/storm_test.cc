// 24 schedulers share one bucket through a storm of 40 s, in virtual time.
//
// For measurements, $BLOBPOOL_STORM_SEED selects another seed, and $BLOBPOOL_STORM_VARIANT turns
// one mechanism off. Each test prints its figures.

#include <gmock/gmock.h>

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "store/scheduler/request_scheduler.h"
#include "support/store_fixture.h"

namespace blobpool {
namespace {

using emulator::FaultKind;
using emulator::FaultRule;

constexpr int kMemberCount = 24;
constexpr int kWriterCount = 4;
constexpr Duration kWarmUpDuration = 10s;
constexpr Duration kStormDuration = 40s;
constexpr Duration kCallTimeout = 10s;
constexpr Duration kLargeCallTimeout = 26s;
constexpr Duration kRenewalInterval = 3s;
constexpr Duration kRenewalResendInterval = 250ms;
constexpr std::uint64_t kLargeTransferSize = 8 * kMiB;

struct CallRecord {
  int member_index = 0;
  RequestClass request_class{};
  bool is_large = false;
  TimePoint started_at;
  TimePoint ended_at;
};

std::string get_variable(const char* name, const char* default_value) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : default_value;
}

SchedulerTuning select_tuning() {
  constexpr Duration kNever = 1000h;
  std::map<std::string, SchedulerTuning> variants{{"default", {}}};
  variants["no_fast_growth"].credits.fast_growth_success_count = UINT32_MAX;
  variants["no_outage_end"].health.outage_failure_count = UINT32_MAX;
  variants["no_storm_end"].health.min_recovery_interval = kNever;
  variants["no_baseline"].credits.baseline_retention = 0s;
  return variants.at(get_variable("BLOBPOOL_STORM_VARIANT", "default"));
}

class StormTest : public ::testing::Test, public testing::StoreFixture {
 protected:
  StormTest() : StoreFixture(std::stoull(get_variable("BLOBPOOL_STORM_SEED", "1"))) {
    set_log_level(LogLevel::error);
    bucket.put_body("object", Bytes(std::string(kLargeTransferSize, 'x')));
    for (int index = 0; index < kMemberCount; ++index) {
      schedulers_.push_back(RequestScheduler::create(
          runtime, add_store(runtime, std::to_string(index)), select_tuning()));
      runtime.spawn(renew_lease(index));
      runtime.spawn(generate_load(index, RequestClass::metadata, index < kWriterCount ? 8 : 1));
      runtime.spawn(generate_load(index, RequestClass::read, 5));
      if (index < kWriterCount) runtime.spawn(generate_load(index, RequestClass::upload, 20));
    }
    runtime.spawn(generate_load(0, RequestClass::background, 1));
  }
  ~StormTest() override { time.stop(); }

  /// Adds 2 GB/s. GETs stand for the uploads, because the bucket would hash each PUT.
  void add_large_transfers() {
    for (int index = 0; index < kWriterCount; ++index) {
      runtime.spawn(generate_load(index, RequestClass::upload, 60, /*is_large=*/true));
    }
  }

  void run_storm(const std::function<void(bool)>& set_storm_active) {
    normal_request_rate = measure_request_rate(kWarmUpDuration);
    set_storm_active(true);
    storm_started_at_ = time.get_time();
    storm_request_rate = measure_request_rate(kStormDuration);
    set_storm_active(false);
    storm_ended_at_ = time.get_time();
    time.run_for(15s);
  }
  void run_storm(const FaultRule& rule) {
    run_storm([&](bool is_active) {
      is_active ? void(bucket.add_fault(rule)) : bucket.remove_all_faults();
    });
  }

  [[nodiscard]] double get_longest_renewal_gap() const {
    std::vector<TimePoint> renewed_at(kMemberCount, storm_started_at_);
    Duration longest_gap{};
    for (const CallRecord& call : successes_) {
      if (call.request_class != RequestClass::renewal) continue;
      longest_gap = std::max(longest_gap, call.ended_at - renewed_at[call.member_index]);
      renewed_at[call.member_index] = call.ended_at;
    }
    return to_seconds(longest_gap);
  }

  /// Returns the seconds from the storm's end to the end of the last call that was pending then, or
  /// that began later and took over a second.
  [[nodiscard]] double get_recovery_time(bool is_large = false) const {
    TimePoint recovered_at = storm_ended_at_;
    for (const CallRecord& call : successes_) {
      if (call.request_class != RequestClass::background && call.is_large == is_large &&
          (call.started_at < storm_ended_at_ || call.ended_at - call.started_at > 1s)) {
        recovered_at = std::max(recovered_at, call.ended_at);
      }
    }
    return to_seconds(recovered_at - storm_ended_at_);
  }

  /// Returns the successes per second in the second half of the storm.
  [[nodiscard]] double get_success_rate(RequestClass request_class, bool is_large = false) const {
    const auto count = std::ranges::count_if(successes_, [&](const CallRecord& call) {
      return call.request_class == request_class && call.is_large == is_large &&
             call.ended_at > storm_ended_at_ - kStormDuration / 2 &&
             call.ended_at < storm_ended_at_;
    });
    return static_cast<double>(count) / to_seconds(kStormDuration / 2);
  }

  void TearDown() override {
    EXPECT_LT(last_failed_start_time_, storm_ended_at_);
    fmt::println(
        "request_rate={:.0f} (normal {:.0f}), renewal_gap={:.1f}s, recovery={:.2f}s (large "
        "{:.2f}s), success_rates: metadata={} read={} upload={} large={} background={}",
        storm_request_rate, normal_request_rate, get_longest_renewal_gap(), get_recovery_time(),
        get_recovery_time(true), get_success_rate(RequestClass::metadata),
        get_success_rate(RequestClass::read), get_success_rate(RequestClass::upload),
        get_success_rate(RequestClass::upload, true), get_success_rate(RequestClass::background));
  }

  double normal_request_rate = 0;
  double storm_request_rate = 0;

 private:
  double measure_request_rate(Duration duration) {
    const auto count_attempts = [&] {
      std::uint64_t count = 0;
      for (const auto& scheduler : schedulers_) {
        for (const auto& state : scheduler->get_statistics().classes) count += state.attempt_count;
      }
      return count;
    };
    const std::uint64_t attempt_count = count_attempts();
    time.run_for(duration);
    return static_cast<double>(count_attempts() - attempt_count) / to_seconds(duration);
  }

  Task<> renew_lease(int member_index) {
    co_await runtime.sleep_for(runtime.get_random().add_jitter(kRenewalInterval));
    for (;;) {
      const bool has_succeeded = co_await send_request(member_index, RequestClass::renewal, false);
      co_await runtime.sleep_for(has_succeeded ? kRenewalInterval : kRenewalResendInterval);
    }
  }

  Task<> generate_load(int member_index, RequestClass request_class, double rate,
                       bool is_large = false) {
    for (;;) {
      co_await runtime.sleep_for(from_seconds(2 * runtime.get_random().generate_fraction() / rate));
      runtime.spawn(
          [=, this]() -> Task<> { co_await send_request(member_index, request_class, is_large); });
    }
  }

  Task<bool> send_request(int member_index, RequestClass request_class, bool is_large) {
    RequestScheduler& scheduler = *schedulers_[member_index];
    const TimePoint started_at = time.get_time();
    const RequestOptions options{request_class,
                                 started_at + (is_large ? kLargeCallTimeout : kCallTimeout)};
    bool has_succeeded = false;
    if (request_class == RequestClass::background) {
      const std::vector<std::string> keys(kMaxDeleteKeyCount, "absent");
      has_succeeded = (co_await scheduler.delete_objects(keys, options)).has_value();
    } else if (request_class == RequestClass::read || is_large) {
      const ByteRange range{0, is_large ? kLargeTransferSize : 64 * kKiB};
      has_succeeded = (co_await scheduler.get_object({"object", range}, options)).has_value();
    } else {
      has_succeeded = (co_await scheduler.put_object({"key", small_body_}, options)).has_value();
    }
    if (has_succeeded) {
      successes_.push_back({member_index, request_class, is_large, started_at, time.get_time()});
    } else {
      last_failed_start_time_ = std::max(last_failed_start_time_, started_at);
    }
    co_return has_succeeded;
  }

  Bytes small_body_{std::string(16 * kKiB, 'x')};
  std::vector<std::unique_ptr<RequestScheduler>> schedulers_;
  std::vector<CallRecord> successes_;
  TimePoint last_failed_start_time_;
  TimePoint storm_started_at_;
  TimePoint storm_ended_at_;
};

TEST_F(StormTest, SharedRateLimitIsUsedByPriorityWithoutStarvation) {
  run_storm({.kind = FaultKind::throttle, .max_requests_per_second = 150});
  EXPECT_LT(get_longest_renewal_gap(), 7);
  EXPECT_LT(storm_request_rate, 2 * 150);
  EXPECT_GT(get_success_rate(RequestClass::metadata), 0.8 * 52);
  EXPECT_GT(get_success_rate(RequestClass::read), 40);
  EXPECT_GT(get_success_rate(RequestClass::upload), 5);
  EXPECT_LT(get_recovery_time(), 1.5);
}

TEST_F(StormTest, LeasesSurviveWhenMostRequestsFail) {
  run_storm({.kind = FaultKind::throttle, .probability = 0.8});
  EXPECT_LT(get_longest_renewal_gap(), 15);
  EXPECT_LT(storm_request_rate, normal_request_rate);
  EXPECT_GT(get_success_rate(RequestClass::read), 5);
  EXPECT_GT(get_success_rate(RequestClass::upload), 1);
  EXPECT_LT(get_recovery_time(), 2);
}

TEST_F(StormTest, LeasesSurviveBandwidthLimitWithGigabytesQueued) {
  add_large_transfers();
  run_storm({.kind = FaultKind::bandwidth, .bytes_per_second = 20e6});
  EXPECT_LT(get_longest_renewal_gap(), 10);
  EXPECT_GT(get_success_rate(RequestClass::upload, /*is_large=*/true), 0.5);
  EXPECT_LT(get_recovery_time(), 1.5);
  EXPECT_LT(get_recovery_time(/*is_large=*/true), 5);
}

TEST_F(StormTest, SmallTransfersLeaveBandwidthForRenewals) {
  run_storm({.kind = FaultKind::bandwidth, .bytes_per_second = 3e6});
  EXPECT_LT(get_longest_renewal_gap(), 8.5);           // 11 s if late successes earn credits.
  EXPECT_GT(get_success_rate(RequestClass::read), 5);  // None in FIFO order.
}

TEST_F(StormTest, RecoversFromTotalThrottling) {
  run_storm({.kind = FaultKind::throttle});
  EXPECT_LT(storm_request_rate, normal_request_rate);
  EXPECT_LT(get_recovery_time(), 0.9);
}

TEST_F(StormTest, RecoversFromStallThatNeverReleasesItsRequests) {
  add_large_transfers();
  run_storm({.kind = FaultKind::stall, .delay = 1h});
  EXPECT_LT(storm_request_rate, normal_request_rate);
  EXPECT_LT(get_recovery_time(), 0.9);
  EXPECT_LT(get_recovery_time(/*is_large=*/true), 5);
}

TEST_F(StormTest, RecoversFromRefusedConnections) {
  run_storm([&](bool is_active) {
    for (emulator::SimulatedStore& client : other_stores) client.set_connection_refused(is_active);
  });
  EXPECT_LT(storm_request_rate, normal_request_rate);
  EXPECT_LT(get_recovery_time(), 0.9);
}

}  // namespace
}  // namespace blobpool
