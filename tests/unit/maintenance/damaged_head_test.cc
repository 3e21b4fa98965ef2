#include "repair_fixture.h"

namespace blobpool {
namespace {

struct DamagedHeadTest : RepairTest {
  /// Stops the writer, deletes and repairs its head, and starts it again.
  RepairReport rebuild_writer() {
    stop(*writer);
    bucket.delete_key("heads/" + get_namespace_id("writer"));
    RepairReport report = repair();
    writer = &start_live_member("writer");
    return report;
  }

  void set_rules(const Process& process, std::vector<FollowRule> rules) {
    time.run_for(6s);
    ASSERT_TRUE(time.run(process.member->set_follow_rules(std::move(rules))));
    time.run_for(6s);
  }
};

TEST_F(DamagedHeadTest, PartIsRecoveredFromAFormerFollower) {
  insert(*writer, "p", 1);
  set_rules(follower, {});
  EXPECT_THAT(rebuild_writer().namespaces.at(0).sources, ElementsAre("its log", "member follower"));
  expect_pool_is_exact();
  expect_part(*writer, "p", 1);
}

TEST_F(DamagedHeadTest, PartIsRecoveredFromAFollowerWhoseRulesNowExcludeItsTable) {
  insert(*writer, "p", 1);
  set_rules(follower, {{"writer", "other_table"}});
  rebuild_writer();
  expect_part(*writer, "p", 1);
}

TEST_F(DamagedHeadTest, PartIsRecoveredFromAnIndirectFollower) {
  start_live_member("indirect", {{"follower"}});
  insert(*writer, "p", 1);
  time.run_for(6s);
  stop(follower);
  ASSERT_TRUE(time.run(collector->drop_member("follower", false)));
  rebuild_writer();
  expect_part(*writer, "p", 1);
}

TEST_F(DamagedHeadTest, FormerFollowerCompletesAFollowerThatIsBehind) {
  const Process& former = start_live_member("former", {{"writer"}});
  insert(*writer, "p", 1);
  time.run_for(6s);
  stop(follower);
  insert(*writer, "q", 2);
  set_rules(former, {});
  rebuild_writer();
  EXPECT_THAT(list_part_names(*writer, "t"), ElementsAre("p", "q"));
}

TEST_F(DamagedHeadTest, FormerFollowerDoesNotUndoADropThatAFollowerHasApplied) {
  const Process& former = start_live_member("former", {{"writer"}});
  insert(*writer, "p", 1);
  insert(*writer, "q", 2);
  set_rules(former, {});
  drop(*writer, "p");
  time.run_for(6s);
  rebuild_writer();
  EXPECT_THAT(list_part_names(*writer, "t"), ElementsAre("q"));
}

TEST_F(DamagedHeadTest, StaleReplicasDoNotUndoADropBeforeTheCheckpoint) {
  const Process& former = start_live_member("former", {{"writer"}});
  insert(*writer, "p", 1);
  set_rules(former, {});
  stop(follower);
  drop(*writer, "p");
  fill_writer();
  rebuild_writer();
  EXPECT_THAT(list_part_names(*writer, "t"), ::testing::AllOf(Contains("69"), Not(Contains("p"))));
}

TEST_F(DamagedHeadTest, DropOfARunningMemberIsRefused) {
  insert(*other, "unreplicated", 1);
  replace_object("heads/" + get_namespace_id("other"));
  for (const bool is_dry_run : {false, true}) {
    EXPECT_TRUE(
        has_error(time.run(collector->drop_member("other", is_dry_run)), ErrorCode::conflict));
  }
  repair();
  expect_pool_is_exact();
  expect_part(*other, "unreplicated", 1);
}

}  // namespace
}  // namespace blobpool
