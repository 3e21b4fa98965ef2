// Restored heads whose lost transactions a repair cannot undo.

#include "history_fixture.h"

namespace blobpool {
namespace {

using ::testing::HasSubstr;

struct RefusedRollbackTest : HistoryTest {
  /// Also expects that the writer's log stays as it is.
  void expect_refused_repair(const Process& caller, const std::string& reason) {
    wait_for_convergence();
    const Sequence sequence = read_member_head(fixture, "writer").head.get_sequence();
    for (const bool is_dry_run : {true, false}) {
      const Result<RepairReport> report = try_repair(caller, is_dry_run);
      ASSERT_TRUE(has_error(report, ErrorCode::conflict));
      EXPECT_THAT(report.error().message, HasSubstr(reason));
      EXPECT_THAT(report.error().message, HasSubstr("`blobpool member drop writer --to FOLLOWER`"));
    }
    EXPECT_EQ(read_member_head(fixture, "writer").head.get_sequence(), sequence);
  }

  /// Follows the advice of the refusal, and inserts the part "new".
  void replace_writer(const Process& writer, const Process& follower) {
    stop_member(writer);
    replace_member(follower, "writer");
    insert_part(follower, "new", "new");
    const RepairReport report = try_repair(follower).value();
    EXPECT_THAT(report.namespaces, IsEmpty());
    EXPECT_THAT(report.lost_parts, IsEmpty());
    wait_for_convergence();
  }
};

TEST_F(RefusedRollbackTest, OutputOfALostMergeStaysIfItsInputsAreCollected) {
  const auto& stopped = fixture.start_live_member("follower", {{"writer"}});
  const auto& collector = fixture.start_live_member("collector");
  write_lost_history(fixture.start_live_member("writer"));
  stop_member(stopped);
  collect_garbage(fixture, collector, 8);
  const auto& writer = restore_writer();
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  expect_refused_repair(follower, "whose blobs are no longer readable");
  replace_writer(writer, follower);
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("c", "new"));
  EXPECT_EQ(read_part(follower, "c", ""), make_files("lost"));
}

TEST_F(RefusedRollbackTest, OutputOfALostMergeStaysIfItsInputsAreInADeleteList) {
  const auto& stopped = fixture.start_live_member("follower", {{"writer"}});
  const auto& collector = fixture.start_live_member("collector");
  write_lost_history(fixture.start_live_member("writer"));
  stop_member(stopped);
  fixture.bucket.add_fault({.operations = {FaultOperation::remove}});
  Maintenance* maintenance = fixture.time.run(collector.member->get_maintenance()).value();
  for (int round_count = 0; round_count < 8; ++round_count) {
    fixture.runtime.spawn(
        [=]() -> Task<> { std::ignore = co_await maintenance->collect_garbage({}); });
    fixture.time.run_for(5s);
  }
  restore_writer();
  expect_refused_repair(fixture.start_live_member("follower", {{"writer"}}), "is in a delete list");
}

TEST_F(RefusedRollbackTest, RoundThatHasReadTheLostHeadDeletesNoReturnedPart) {
  const auto& stopped = fixture.start_live_member("follower", {{"writer"}});
  const auto& collector = fixture.start_live_member("collector");
  write_lost_history(fixture.start_live_member("writer"));
  stop_member(stopped);
  // The third round frees the inputs of the lost merge.
  collect_garbage(fixture, collector, 2);
  const auto fault = fixture.bucket.add_fault(
      {.access_key = "leader", .key_prefix = "blobs/", .operations = {FaultOperation::list}});
  fixture.start_process({.name = "leader"});
  wait_for_convergence();
  const auto& writer = restore_writer();
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  wait_for_convergence();
  repair_writer(follower);
  fixture.bucket.remove_fault(fault);
  wait_for_convergence();
  EXPECT_THAT(try_repair(follower, /*is_dry_run=*/true).value().lost_parts, IsEmpty());
  expect_restored_parts(writer);
}

TEST_F(RefusedRollbackTest, FollowersPartsStayIfItsLogStartsAfterTheLostTransactions) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  const auto& original = fixture.start_live_member("writer");
  for (const char* part : {"a", "b"})
    ASSERT_TRUE(read_part(follower, part, insert_part(original, part, part)));
  // Keeps the blobs.
  ASSERT_TRUE(fixture.time.run(follower.member->create_snapshot("s", "", "")));
  write_lost_history(original);
  collect_garbage(fixture, follower, 8);
  const auto& writer = restore_writer();
  expect_refused_repair(follower, "the log of member=follower starts too late");
  replace_writer(writer, follower);
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("c", "new"));
}

}  // namespace
}  // namespace blobpool
