#include "member_test_support.h"

namespace blobpool {
namespace {

struct LeaseTest : ::testing::Test {
  /// Returns how long the process takes to become live.
  Duration measure_mount(const MemberFixture::Process& process) {
    const TimePoint start_time = fixture.time.get_time();
    EXPECT_TRUE(fixture.time.run(process.member->wait_until_live(60s)));
    return fixture.time.get_time() - start_time;
  }

  MemberFixture fixture;
  MemberFixture::Process& writer = fixture.start_live_member("writer", {}, "disk");
};

TEST_F(LeaseTest, RestartOnSameDiskSkipsTheWait) {
  ASSERT_TRUE(fixture.insert_part(writer, "t", "p", make_files("a")));
  writer.kill();
  const auto& restarted = fixture.start_process({.name = "writer"}, "disk");
  EXPECT_LT(measure_mount(restarted), 1s);
  EXPECT_EQ(fixture.read_part(restarted, "t", "p"), make_files("a"));
}

TEST_F(LeaseTest, StandbyWaitsForTheLeaseAndThenTakesOver) {
  const auto& standby = fixture.start_process({.name = "writer"}, "other disk");
  fixture.time.run_for(60s);
  EXPECT_EQ(fixture.get_status(standby).state, MemberState::standby);
  ASSERT_TRUE(fixture.insert_part(writer, "t", "p", make_files("a")));
  writer.kill();
  const Duration takeover_time = measure_mount(standby);
  EXPECT_GT(takeover_time, 18s);
  EXPECT_LT(takeover_time, 22s);
  EXPECT_EQ(fixture.read_part(standby, "t", "p"), make_files("a"));
}

TEST_F(LeaseTest, ReleaseHandsOverWithinOneSecond) {
  const auto& standby = fixture.start_process({.name = "writer"});
  fixture.time.run_for(5s);
  ASSERT_TRUE(fixture.time.run(writer.member->release(5s)));
  EXPECT_LT(measure_mount(standby), 1s);
  EXPECT_TRUE(has_error(fixture.read_part(writer, "t", "p"), ErrorCode::not_mounted));
}

TEST_F(LeaseTest, SurvivesOutageOfFifteenSeconds) {
  fixture.time.run_for(10s);
  fixture.bucket.add_fault({.kind = FaultKind::throttle, .duration = 15s});
  fixture.time.run_for(30s);
  EXPECT_EQ(fixture.get_status(writer).lease_lapse_count, 0);
}

TEST_F(LeaseTest, SurvivesSixSecondsOfLatencyOnEveryRequest) {
  fixture.time.run_for(10s);
  fixture.bucket.add_fault({.kind = FaultKind::stall, .duration = 120s, .delay = 6s});
  fixture.time.run_for(150s);
  EXPECT_EQ(fixture.get_status(writer).lease_lapse_count, 0);
}

TEST_F(LeaseTest, LapsesInLongOutageAndFailsWritesOfThatEpoch) {
  const auto staged = stage_content(fixture, writer, "a");
  fixture.bucket.add_fault({.kind = FaultKind::throttle, .duration = 40s});
  fixture.time.run_for(21s);
  EXPECT_EQ(fixture.get_status(writer).state, MemberState::lapsed);
  EXPECT_TRUE(has_error(fixture.time.run(writer.member->list_tables({})), ErrorCode::not_mounted));
  fixture.time.run_for(19s);
  EXPECT_LT(measure_mount(writer), 2s);
  EXPECT_EQ(fixture.get_status(writer).lease_lapse_count, 1);
  EXPECT_TRUE(has_error(fixture.commit(writer, {InsertOperation{"t", "p", staged}}),
                        ErrorCode::not_mounted));
}

TEST_F(LeaseTest, RenewalThatLandsLateAfterASuspendEndsTheEpoch) {
  fixture.time.run_for(10s);
  const auto staged = stage_content(fixture, writer, "a");
  const WallTime lease_end = read_member_head(fixture, "writer").head.lease_expires_at;
  while (read_member_head(fixture, "writer").head.lease_expires_at == lease_end)
    fixture.time.run_for(10ms);
  // The next renewal lands after the end of the current lease, but within the lease that it writes.
  const PoolConfig config = open_pool(fixture)->get_config();
  fixture.time.shift_wall_time(config.lease_ttl - config.get_renewal_interval() + 300ms);
  const auto epoch = read_member_head(fixture, "writer").head.epoch;
  fixture.time.run_for(10s);
  EXPECT_GT(read_member_head(fixture, "writer").head.epoch, epoch);
  EXPECT_TRUE(has_error(fixture.commit(writer, {InsertOperation{"t", "p", staged}}),
                        ErrorCode::not_mounted));
}

TEST_F(LeaseTest, LostRepliesFailNoCommit) {
  const std::string start = fixture.time.run(writer.member->read_changes("", 0s))->position;
  fixture.bucket.add_fault({.kind = FaultKind::lost_reply,
                            .probability = 0.5,
                            .operations = {FaultOperation::conditional_put},
                            .applied_probability = 0.5});
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(fixture.insert_part(writer, "t", std::to_string(index), make_files("a")));
  }
  EXPECT_GT(fixture.bucket.get_report().total.fault_count, 30);
  EXPECT_EQ(fixture.time.run(writer.member->read_changes(start, 0s))->transactions.size(), 100);
}

TEST_F(LeaseTest, CarriedBlobSurvivesItsWriter) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  ASSERT_TRUE(fixture.time.run(writer.member->claim_tables({{"t"}})));
  fixture.time.run_for(5s);
  const Sequence initial_sequence = read_member_head(fixture, "follower").head.get_sequence();
  const auto fault =
      fixture.bucket.add_fault({.kind = FaultKind::throttle, .key_prefix = "blobs/"});
  ASSERT_TRUE(fixture.insert_part(writer, "t", "p", make_files("a")));
  fixture.time.run_for(10ms);
  writer.kill();
  EXPECT_EQ(fixture.read_part(follower, "t", "p"), make_files("a"));
  fixture.time.run_for(3s);
  EXPECT_EQ(read_member_head(fixture, "follower").head.get_sequence(), initial_sequence);

  fixture.bucket.remove_fault(fault);
  fixture.time.run_for(10s);
  EXPECT_EQ(fixture.bucket.list_keys("blobs/").size(), 1);
  EXPECT_EQ(read_member_head(fixture, "follower").head.get_sequence(), initial_sequence + 1);
}

TEST_F(LeaseTest, RefusesPrefixWithoutPool) {
  fixture.bucket.delete_key("pool/config");
  const auto& process = fixture.start_process({.name = "other"});
  EXPECT_TRUE(
      has_error(fixture.time.run(process.member->wait_until_live(60s)), ErrorCode::not_found));
}

}  // namespace
}  // namespace blobpool
