// A follower takes from a dropped source only what its rules from before the drop select.

#include "member_test_support.h"

namespace blobpool {
namespace {

using Process = MemberFixture::Process;

struct DroppedSourceTest : ::testing::Test {
  void SetUp() override {
    ASSERT_TRUE(fixture.insert_part(writer, "other", "p", make_files("p")));
    fixture.time.run_for(5s);
  }

  /// Drops the writer with a table that the follower's rule selects, but that it has not seen.
  /// Returns the fault that keeps the follower from reading the writer's head.
  emulator::FaultId drop_unreadable_writer() {
    writer.is_unreachable = true;
    const emulator::FaultId fault = fixture.bucket.add_fault(
        {.access_key = "follower",
         .key_prefix = make_head_key(read_member_head(fixture, "writer").head.namespace_id)});
    fixture.time.run_for(3s);
    EXPECT_TRUE(fixture.insert_part(writer, "t", "p", make_files("p")));
    drop_writer();
    return fault;
  }

  void drop_writer() {
    ASSERT_TRUE(fixture.time.run(writer.member->release(5s)));
    drop_member(fixture, fixture.start_live_member("operator"), "writer");
  }

  void expect_only_narrow_rule(const Process& process) {
    fixture.time.run_for(30s);
    EXPECT_THAT(fixture.list_part_names(process, "t"), ElementsAre("p"));
    EXPECT_THAT(fixture.list_part_names(process, "other"), IsEmpty());
    collect_garbage(fixture, process, 8);
    EXPECT_EQ(open_pool(fixture)->get_cached_state()->find_registration("writer"), nullptr);
  }

  std::vector<FollowRule> narrow_rules{{"writer", "t"}};
  std::vector<FollowRule> wide_rules{{"writer", "t"}, {"writer"}};
  MemberFixture fixture{{.gc_grace = 1s}};
  Process& writer = fixture.start_live_member("writer");
  Process& follower = fixture.start_live_member("follower", narrow_rules, "disk");
};

TEST_F(DroppedSourceTest, RuleAddedAfterTheFollowerHasFinishedTakesNothing) {
  fixture.bucket.remove_fault(drop_unreadable_writer());
  fixture.time.run_for(15s);
  ASSERT_TRUE(fixture.time.run(follower.member->set_follow_rules(wide_rules)));
  expect_only_narrow_rule(follower);
}

TEST_F(DroppedSourceTest, RuleAddedBeforeTheFollowerReadsTheRetiredHeadTakesNothing) {
  const emulator::FaultId fault = drop_unreadable_writer();
  ASSERT_TRUE(fixture.time.run(follower.member->set_follow_rules(wide_rules)));
  fixture.bucket.remove_fault(fault);
  expect_only_narrow_rule(follower);
}

TEST_F(DroppedSourceTest, RuleAddedBeforeTheFollowerReadsThePoolStateTakesNothing) {
  const emulator::FaultId state_fault =
      fixture.bucket.add_fault({.access_key = "follower", .key_prefix = "pool/state"});
  const emulator::FaultId head_fault = drop_unreadable_writer();
  ASSERT_TRUE(fixture.time.run(follower.member->set_follow_rules(wide_rules)));
  fixture.bucket.remove_fault(head_fault);
  fixture.time.run_for(15s);
  fixture.bucket.remove_fault(state_fault);
  expect_only_narrow_rule(follower);
}

TEST_F(DroppedSourceTest, RuleAddedBeforeACrashTakesNothing) {
  const emulator::FaultId fault = drop_unreadable_writer();
  ASSERT_TRUE(fixture.time.run(follower.member->set_follow_rules(wide_rules)));
  collect_garbage(fixture, fixture.start_live_member("collector"), 5);
  ASSERT_GT(read_member_head(fixture, "follower").head.checkpoint.sequence, 0);
  follower.kill();
  fixture.bucket.remove_fault(fault);
  expect_only_narrow_rule(fixture.start_live_member("follower", narrow_rules, "disk"));
}

TEST_F(DroppedSourceTest, RuleAddedByAStartTakesNothing) {
  const emulator::FaultId fault = drop_unreadable_writer();
  ASSERT_TRUE(fixture.time.run(follower.member->release(5s)));
  fixture.bucket.remove_fault(fault);
  expect_only_narrow_rule(fixture.start_live_member("follower", wide_rules));
}

TEST_F(DroppedSourceTest, RuleAddedBeforeTheDropRecoversWhatItHasShown) {
  ASSERT_TRUE(fixture.time.run(follower.member->set_follow_rules(wide_rules)));
  while (fixture.list_part_names(follower, "other").empty()) fixture.time.run_for(1ms);
  follower.kill();
  drop_writer();
  const Process& restarted = fixture.start_live_member("follower", narrow_rules, "disk");
  EXPECT_THAT(fixture.list_part_names(restarted, "other"), ElementsAre("p"));
}

TEST_F(DroppedSourceTest, PromotionFromARecreatedMemberWaitsForItsPreviousLog) {
  const emulator::FaultId fault = drop_unreadable_writer();
  ASSERT_TRUE(
      fixture.insert_part(fixture.start_live_member("writer"), "later", "p", make_files("p")));

  EXPECT_TRUE(has_error(fixture.time.run(follower.member->promote("writer", "*")),
                        ErrorCode::outcome_unknown));
  fixture.bucket.remove_fault(fault);

  EXPECT_THAT(fixture.time.run(follower.member->promote("writer", "*")).value().tables,
              ElementsAre("later", "t"));
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("p"));
}

TEST_F(DroppedSourceTest, PartOfThePreviousLogDoesNotHideThatOfTheRecreatedMember) {
  const emulator::FaultId fault = drop_unreadable_writer();
  ASSERT_TRUE(fixture.time.run(follower.member->open_part_feed()));
  const Process& recreated = fixture.start_live_member("writer");
  ASSERT_TRUE(fixture.commit(
      recreated, {InsertOperation{"t", "p", stage_content(fixture, recreated, "new"), "new"}}));
  fixture.time.run_for(6s);
  fixture.bucket.remove_fault(fault);
  ASSERT_TRUE(fixture.time.run(follower.member->promote("writer", "*")));

  const auto feed = fixture.time.run(follower.member->open_part_feed()).value();
  EXPECT_EQ(
      fixture.time.run(feed->read_transactions(0s)).value().at(0).at(0).part->get_info().attributes,
      "new");
}

}  // namespace
}  // namespace blobpool
