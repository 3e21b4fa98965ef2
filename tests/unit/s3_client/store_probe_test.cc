#include "store/store_probe.h"

#include <gmock/gmock.h>

#include "base/concurrency.h"
#include "support/forwarding_store.h"
#include "support/store_fixture.h"

namespace blobpool {
namespace {

using ::testing::HasSubstr;

/// Passes PUTs to a sound store after `modify` has changed them.
class ModifyingStore : public testing::ForwardingStore {
 public:
  ModifyingStore(ObjectStore& store, std::function<void(PutRequest&)> modify)
      : ForwardingStore(store), modify_(std::move(modify)) {}

  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override {
    modify_(request);
    return ForwardingStore::put_object(std::move(request), options);
  }

 private:
  std::function<void(PutRequest&)> modify_;
};

Status run_probe(std::function<void(PutRequest&)> modify,
                 std::optional<emulator::FaultRule> fault = {}) {
  testing::StoreFixture fixture(1);
  ModifyingStore store(fixture.store, std::move(modify));
  EXPECT_TRUE(fixture.time.run(store.put_object({.key = "key", .body = Bytes("body")}, {})));
  const GetReply existing = fixture.time.run(store.get_object({.key = "key"}, {})).value();
  if (fault) fixture.bucket.add_fault(*fault);
  const Status status =
      fixture.time.run(probe_conditions(fixture.runtime, store, "key", existing, {}));
  EXPECT_EQ(fixture.time.run(store.get_object({.key = "key"}, {})).value().body, existing.body);
  return status;
}

TEST(StoreProbeTest, AcceptsASoundStoreDespiteConflicts) {
  emulator::FaultRule conflict{.kind = emulator::FaultKind::error};
  conflict.status = 409;
  conflict.operations = {emulator::FaultOperation::conditional_put};
  EXPECT_TRUE(run_probe([](PutRequest& /*request*/) {}, conflict));
}

TEST(StoreProbeTest, NamesTheIgnoredCondition) {
  EXPECT_THAT(run_probe([](PutRequest& request) { request.if_absent = false; }).error().message,
              HasSubstr("ignores If-None-Match"));
  EXPECT_THAT(run_probe([](PutRequest& request) { request.if_match.reset(); }).error().message,
              HasSubstr("ignores If-Match"));
}

/// Evaluates a condition when the request arrives, and not when it is applied.
class NonAtomicStore final : public ModifyingStore {
 public:
  using ModifyingStore::ModifyingStore;

  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override {
    if (request.if_absent && co_await get_object({.key = request.key}, options)) {
      co_return make_error(ErrorCode::precondition_failed, "the key exists");
    }
    co_return co_await ModifyingStore::put_object(std::move(request), options);
  }
};

TEST(StoreProbeTest, ConcurrentWritesOutlastThrottlingAndLeaveNoObject) {
  testing::StoreFixture fixture(1);
  fixture.bucket.add_fault({.kind = emulator::FaultKind::throttle, .duration = 2s});
  EXPECT_TRUE(fixture.time.run(probe_concurrent_writes(fixture.runtime, fixture.store, {})));
  EXPECT_TRUE(fixture.time.run(fixture.store.list_objects({}, {})).value().objects.empty());
}

TEST(StoreProbeTest, RefusesAStoreWhoseConditionIsNotAtomic) {
  testing::StoreFixture fixture(1);
  NonAtomicStore store(fixture.store, [](PutRequest& request) { request.if_absent = false; });
  const Status status = fixture.time.run(probe_concurrent_writes(fixture.runtime, store, {}));
  EXPECT_THAT(status.error().message, HasSubstr("concurrent PUTs with If-None-Match"));
}

/// Admits one PUT per key and `interval`, and queues or throttles the others.
class SerializingStore final : public ModifyingStore {
 public:
  SerializingStore(testing::StoreFixture& fixture, Duration interval, bool is_queueing)
      : ModifyingStore(fixture.store, [](PutRequest& /*request*/) {}),
        runtime_(fixture.runtime),
        interval_(interval),
        is_queueing_(is_queueing) {}

  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override {
    const TimePoint admission_time =
        std::max(runtime_.get_time(), next_admission_times_[request.key]);
    if (!is_queueing_ && admission_time > runtime_.get_time()) {
      co_return make_error(ErrorCode::throttled, "status=429");
    }
    next_admission_times_[request.key] = admission_time + interval_;
    co_await runtime_.sleep_until(admission_time);
    co_return co_await ModifyingStore::put_object(std::move(request), options);
  }

 private:
  Runtime& runtime_;
  Duration interval_;
  bool is_queueing_;
  std::map<std::string, TimePoint> next_admission_times_;
};

TEST(StoreProbeTest, AcceptsStoresThatLimitTheWritesOfOneKey) {
  for (const bool is_queueing : {false, true}) {
    testing::StoreFixture fixture(1);
    SerializingStore store(fixture, 2s, is_queueing);
    const RequestOptions options{.deadline = fixture.time.get_time() + 20s};
    EXPECT_TRUE(fixture.time.run(probe_concurrent_writes(fixture.runtime, store, options)));
    EXPECT_THAT(fixture.bucket.list_keys(), ::testing::IsEmpty());
    fixture.bucket.put_body("key", {});
    EXPECT_TRUE(fixture.time.run(probe_conditions(fixture.runtime, store, "key", {}, options)));
  }
}

TEST(StoreProbeTest, MembersThatStartTogetherDoNotRepeatConflictingProbes) {
  constexpr std::size_t kMemberCount = 24;
  testing::StoreFixture fixture(1, {.latency = emulator::LatencyProfile::make_s3_strict()});
  fixture.bucket.put_body("key", {});
  EXPECT_TRUE(fixture.time.run(
      run_in_parallel(fixture.runtime, kMemberCount, kMemberCount, [&](std::size_t) {
        return probe_conditions(fixture.runtime, fixture.store, "key", {}, {});
      })));
  EXPECT_EQ(fixture.bucket.get_report().total.get_total_count(), 2 * kMemberCount);
  EXPECT_TRUE(fixture.time.run(probe_concurrent_writes(fixture.runtime, fixture.store, {})));
}

TEST(StoreProbeTest, RefusesAStoreThatMatchesNoEtag) {
  testing::StoreFixture fixture(1);
  ModifyingStore store(fixture.store, [](PutRequest& request) {
    if (request.if_match) request.if_match = "other";
  });
  const Status status = fixture.time.run(probe_concurrent_writes(fixture.runtime, store, {}));
  EXPECT_THAT(status.error().message, HasSubstr("applied 0 of 2 concurrent PUTs with If-Match"));
}

}  // namespace
}  // namespace blobpool
