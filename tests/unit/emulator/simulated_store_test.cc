#include <gmock/gmock.h>

#include "base/concurrency.h"
#include "support/store_fixture.h"

namespace blobpool::emulator {
namespace {

using ::testing::ElementsAre;

class SimulatedStoreTest : public ::testing::Test, public testing::StoreFixture {
 protected:
  static PutRequest make_put(std::string key, std::string body = "body") {
    return {.key = std::move(key), .body = Bytes(std::move(body))};
  }
  Result<PutReply> put_object(PutRequest request, Duration timeout = 1min) {
    return time.run(store.put_object(std::move(request), {.deadline = time.get_time() + timeout}));
  }
  Result<GetReply> get_object(GetRequest request) {
    return time.run(store.get_object(std::move(request), {}));
  }
  std::vector<std::string> list_all_pages(ListRequest request) {
    std::vector<std::string> names;
    do {
      ListReply reply = time.run(store.list_objects(request, {})).value();
      for (const ListedObject& object : reply.objects) names.push_back(object.key);
      for (const std::string& prefix : reply.common_prefixes) names.push_back(prefix);
      request.continuation_token = reply.continuation_token;
    } while (!request.continuation_token.empty());
    return names;
  }
};

TEST_F(SimulatedStoreTest, EvaluatesConditions) {
  PutRequest create = make_put("key");
  create.if_absent = true;
  PutRequest replace = make_put("key", "second");
  replace.if_match = "\"other\"";
  EXPECT_TRUE(has_error(put_object(replace), ErrorCode::precondition_failed));
  replace.if_match = put_object(create).value().etag;
  EXPECT_TRUE(has_error(put_object(create), ErrorCode::precondition_failed));
  EXPECT_TRUE(put_object(replace));
  EXPECT_TRUE(has_error(put_object(replace), ErrorCode::precondition_failed));
  EXPECT_EQ(get_object({"key"}).value().body.get_view(), "second");
}

TEST_F(SimulatedStoreTest, ShortensRangeAtObjectEnd) {
  bucket.put_body("key", Bytes("0123456789"));
  EXPECT_EQ(get_object({"key", ByteRange{8, 5}}).value().body.get_view(), "89");
  EXPECT_TRUE(has_error(get_object({"key", ByteRange{10, 1}}), ErrorCode::invalid_range));
  EXPECT_TRUE(has_error(get_object({"absent"}), ErrorCode::not_found));
}

TEST_F(SimulatedStoreTest, StampsStalledWriteWhenItIsAppliedAfterTimeout) {
  const WallTime start = runtime.get_wall_time();
  bucket.add_fault({.kind = FaultKind::stall, .max_count = 1, .delay = 30s});
  EXPECT_TRUE(has_error(put_object(make_put("key"), 1s), ErrorCode::outcome_unknown));
  EXPECT_FALSE(bucket.find_body("key"));
  time.run_for(30s);
  EXPECT_EQ(get_object({"key"}).value().last_modified, start + 30s);
}

TEST(ArrivalStampTest, StampsStalledWriteWithItsArrivalTime) {
  testing::StoreFixture fixture(1, {.bucket = {.has_arrival_stamps = true}});
  const WallTime start = fixture.runtime.get_wall_time();
  fixture.bucket.add_fault({.kind = FaultKind::stall, .max_count = 1, .delay = 30s});
  ASSERT_TRUE(fixture.time.run(fixture.store.put_object({.key = "key"}, {})));
  const GetReply reply = fixture.time.run(fixture.store.get_object({"key"}, {})).value();
  EXPECT_EQ(reply.last_modified, start);
  EXPECT_EQ(reply.store_date.date, start + 30s);
}

TEST_F(SimulatedStoreTest, AppliesWriteAfterClientRuntimeStops) {
  Runtime& client = time.add_runtime();
  SimulatedStore& client_store = add_store(client, "client");
  std::vector<std::string> writers;
  bucket.set_write_observer(
      [&](const AppliedWrite& write) { writers.emplace_back(write.access_key); });
  bucket.add_fault({.kind = FaultKind::stall, .delay = 10s});
  client.spawn(
      [&]() -> Task<> { std::ignore = co_await client_store.put_object(make_put("key"), {}); });
  time.run_for(1s);
  client.stop();
  time.run_for(1ms);
  EXPECT_EQ(client.get_task_count(), 0);
  time.run_for(10s);
  EXPECT_THAT(writers, ElementsAre("client"));
}

TEST_F(SimulatedStoreTest, MapsFaultsToErrors) {
  const auto expect_error = [&](FaultRule rule, ErrorCode put_error, bool is_applied) {
    bucket.delete_key("key");
    const FaultId id = bucket.add_fault(std::move(rule));
    EXPECT_TRUE(has_error(put_object(make_put("key")), put_error));
    EXPECT_EQ(bucket.find_body("key").has_value(), is_applied);
    const bool is_throttled = put_error == ErrorCode::throttled;
    EXPECT_TRUE(
        has_error(get_object({"key"}), is_throttled ? put_error : ErrorCode::storage_unavailable));
    bucket.remove_fault(id);
  };
  expect_error({.kind = FaultKind::throttle}, ErrorCode::throttled, false);
  expect_error({.kind = FaultKind::lost_reply}, ErrorCode::outcome_unknown, true);
  expect_error({.kind = FaultKind::error, .status = 409}, ErrorCode::outcome_unknown, false);
  expect_error({.kind = FaultKind::error, .applied_probability = 1}, ErrorCode::outcome_unknown,
               true);
  EXPECT_EQ(bucket.get_report().total.fault_count, 8);
}

TEST_F(SimulatedStoreTest, SkipsAndLimitsMatchingRequests) {
  bucket.add_fault(
      {.kind = FaultKind::throttle, .skip_count = 1, .max_count = 2, .key_prefix = "a/"});
  std::vector<bool> outcomes;
  for (const char* key : {"a/1", "b/1", "a/2", "a/3", "a/4"}) {
    outcomes.push_back(put_object(make_put(key)).has_value());
  }
  EXPECT_THAT(outcomes, ElementsAre(true, true, false, false, true));
  EXPECT_EQ(bucket.get_report("a/").total.get_count(RequestKind::put), 4);
}

TEST_F(SimulatedStoreTest, ThrottlesOnlyAboveRate) {
  bucket.add_fault({.kind = FaultKind::throttle, .max_requests_per_second = 5});
  int success_count = 0;
  const TimePoint end_time = time.get_time() + 20s;
  while (time.get_time() < end_time) success_count += put_object(make_put("key")) ? 1 : 0;
  EXPECT_NEAR(success_count, 105, 2);
}

TEST_F(SimulatedStoreTest, SharesBandwidthEqually) {
  bucket.add_fault({.kind = FaultKind::bandwidth, .bytes_per_second = 1e5});
  const TimePoint start = time.get_time();
  std::vector<double> seconds(3);
  ASSERT_TRUE(time.run(run_in_parallel(runtime, 3, 3, [&](std::size_t index) -> Task<Status> {
    const std::string body(index == 2 ? 1000 : 500'000, 'x');
    CO_RETURN_IF_ERROR(co_await store.put_object(make_put("key", body), {}));
    seconds[index] = to_seconds(time.get_time() - start);
    co_return Status{};
  })));
  EXPECT_NEAR(seconds[0], 10.1, 0.3);
  EXPECT_NEAR(seconds[1], 10.1, 0.3);
  EXPECT_LT(seconds[2], 0.4);
}

TEST_F(SimulatedStoreTest, ShortPagesListEveryKeyAndCommonPrefixOnce) {
  for (const char* key : {"p/a", "p/b/1", "p/b/2", "p/c/1", "p/d", "q"}) bucket.put_body(key, {});
  bucket.add_fault({.kind = FaultKind::short_list});
  EXPECT_THAT(list_all_pages({.prefix = "p/", .start_after = "p/a"}),
              ElementsAre("p/b/1", "p/b/2", "p/c/1", "p/d"));
  EXPECT_THAT(list_all_pages({.prefix = "p/", .has_delimiter = true, .max_key_count = 1}),
              ElementsAre("p/a", "p/b/", "p/c/", "p/d"));
  bucket.add_fault({.kind = FaultKind::omit_list_keys});
  EXPECT_LT(list_all_pages({}).size(), 6);
}

TEST_F(SimulatedStoreTest, PartialDeleteReportsExactlyTheRemainingKeys) {
  for (char name = 'a'; name <= 'z'; ++name) bucket.put_body({name}, {});
  bucket.add_fault({.kind = FaultKind::partial_delete});
  const DeleteReply reply = time.run(store.delete_objects(bucket.list_keys(), {})).value();
  EXPECT_EQ(reply.failed_keys, bucket.list_keys());
  EXPECT_THAT(reply.failed_keys.size(), ::testing::AllOf(::testing::Gt(0), ::testing::Lt(26)));
}

TEST_F(SimulatedStoreTest, CorruptsOneBitOfReplyOnly) {
  bucket.put_body("key", Bytes(std::string(100, '\0')));
  bucket.add_fault({.kind = FaultKind::corrupt_body, .max_count = 1});
  EXPECT_EQ(std::ranges::count(get_object({"key"}).value().body.get_view(), '\0'), 99);
  EXPECT_EQ(std::ranges::count(get_object({"key"}).value().body.get_view(), '\0'), 100);
}

TEST(LatencyProfileTest, S3ProfileHasStatedPercentiles) {
  SeededRandomGenerator random(1);
  std::vector<Duration> samples(100'000);
  for (Duration& sample : samples) {
    sample = LatencyProfile::make_s3().sample_latency(RequestKind::put, random);
  }
  std::ranges::sort(samples);
  EXPECT_NEAR(to_seconds(samples[50'000]), 0.070, 0.002);
  EXPECT_NEAR(to_seconds(samples[99'000]), 0.200, 0.006);
}

}  // namespace
}  // namespace blobpool::emulator
