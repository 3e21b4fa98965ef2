#include "repair_fixture.h"

namespace blobpool {
namespace {

struct DamagedHeadTest : RepairTest {
  void delete_writer_head(bool is_log_lost = false) {
    stop(*writer);
    const std::string id = get_namespace_id("writer");
    bucket.delete_key("heads/" + id);
    if (!is_log_lost) return;
    for (const std::string& key : bucket.list_keys("logs/" + id)) bucket.delete_key(key);
  }

  /// Stops the writer, deletes and repairs its head, and starts it again.
  RepairReport rebuild_writer(bool is_log_lost = false) {
    delete_writer_head(is_log_lost);
    RepairReport report = repair();
    writer = &start_live_member("writer");
    return report;
  }

  /// The writer has part "p", and has lost its head.
  Future<Result<RepairReport>> begin_writer_repair(Collector& repairer) {
    insert(*writer, "p", 1);
    time.run_for(6s);
    delete_writer_head();
    return start_task(repairer.repair_pool({}));
  }

  Duration get_lease_wait() {
    return decode_pool_config(bucket.find_body(std::string(kPoolConfigKey)).value())
               .value()
               .lease_ttl *
           3 / 2;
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

TEST_F(DamagedHeadTest, RepairThatAnotherHasPrecededReportsUnknownLosses) {
  const auto first_report = begin_writer_repair(*start_collector("second").collector);
  time.run_for(1s);
  const RepairReport report = time.run(collector->repair_pool({})).value();
  EXPECT_THAT(report.namespaces.at(0).losses, Contains(HasSubstr("concurrent repair")));
  EXPECT_THAT(first_report.get_value().value().namespaces.at(0).losses,
              Not(Contains(HasSubstr("concurrent repair"))));
}

TEST_F(DamagedHeadTest, LateHeadWriteOfARepairNamesNoDeletedBlob) {
  constexpr Duration kWriteDelay = 10min;
  const auto run_rounds = [&] {
    for (int count = 0; count < 3 * kCollectionsUntilDeletion; ++count)
      ASSERT_TRUE(has_error(collect(), ErrorCode::corrupt));
  };
  insert(*writer, "p", 1);
  time.run_for(6s);
  delete_writer_head();
  run_rounds();
  insert(follower, "q", 2);
  bucket.add_fault({.kind = FaultKind::stall,
                    .access_key = "second",
                    .key_prefix = "heads/" + get_namespace_id("writer"),
                    .operations = {FaultOperation::put},
                    .delay = kWriteDelay});
  ASSERT_FALSE(time.run(start_collector("second").collector->repair_pool({})));
  drop(follower, "q");
  run_rounds();
  time.run_for(kWriteDelay);

  writer = &start_live_member("writer");
  expect_part(*writer, "q", 2);
  expect_pool_is_exact();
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
