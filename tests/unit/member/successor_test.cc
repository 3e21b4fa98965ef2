#include "member_test_support.h"

namespace blobpool {
namespace {

struct SuccessorTest : ::testing::Test {
  SuccessorTest() {
    fixture.time.run_for(2s);
    EXPECT_TRUE(fixture.get_status(holder).has_successor);
  }

  bool is_live(const MemberFixture::Process& process) {
    return fixture.get_status(process).state == MemberState::live;
  }

  MemberFixture fixture;
  MemberFixture::Process& holder = fixture.start_live_member("writer");
  MemberFixture::Process& standby =
      fixture.start_process({.name = "writer", .takeover_timeout = 2s});
};

TEST_F(SuccessorTest, TakesOverFromADeadMachineWithinThreeSeconds) {
  ASSERT_TRUE(fixture.insert_part(holder, "t", "p", make_files("a")));
  holder.kill();
  holder.is_unreachable = true;
  ASSERT_TRUE(fixture.time.run(standby.member->wait_until_live(3s)));
  EXPECT_EQ(fixture.read_part(standby, "t", "p"), make_files("a"));
  EXPECT_FALSE(fixture.get_status(standby).has_successor);
}

TEST_F(SuccessorTest, StorageOutageCausesNoFailover) {
  fixture.bucket.add_fault({.kind = FaultKind::throttle, .duration = 14s});
  fixture.time.run_for(30s);
  EXPECT_EQ(fixture.get_status(holder).epoch, 1);
  EXPECT_TRUE(fixture.get_status(holder).has_successor);
}

TEST_F(SuccessorTest, HolderRemovesAnUnreachableSuccessorAndNamesItAgainLater) {
  standby.is_unreachable = true;
  fixture.time.run_for(10s);
  EXPECT_FALSE(fixture.get_status(holder).has_successor);
  standby.is_unreachable = false;
  fixture.time.run_for(3s);
  EXPECT_TRUE(fixture.get_status(holder).has_successor);
  EXPECT_EQ(fixture.get_status(holder).epoch, 1);
}

TEST_F(SuccessorTest, SecondStandbyReplacesADeadSuccessor) {
  const auto& second = fixture.start_process({.name = "writer", .takeover_timeout = 2s});
  fixture.time.run_for(5s);
  standby.kill();
  fixture.time.run_for(5s);
  EXPECT_EQ(fixture.get_status(holder).lease_lapse_count, 0);
  holder.kill();
  EXPECT_TRUE(fixture.time.run(second.member->wait_until_live(3s)));
}

TEST_F(SuccessorTest, HolderThatCannotRemoveItsSuccessorStopsBeforeThePromiseEnds) {
  standby.is_unreachable = true;
  fixture.bucket.add_fault({.kind = FaultKind::throttle, .duration = 5s});
  fixture.time.run_for(2s);
  EXPECT_FALSE(is_live(holder));
  for (int step_count = 0; step_count < 1000; ++step_count) {
    fixture.time.run_for(10ms);
    ASSERT_FALSE(is_live(holder) && is_live(standby));
  }
  EXPECT_TRUE(is_live(holder) || is_live(standby));
  EXPECT_GT(read_member_head(fixture, "writer").head.epoch, 1);
}

}  // namespace
}  // namespace blobpool
