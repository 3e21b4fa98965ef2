// Followers of a source whose history is rolled back.

#include "history_fixture.h"
#include "member/position.h"

namespace blobpool {
namespace {

TEST_F(HistoryTest, LostVersionIsNotLoggedAfterANewerOneThatWasInFlight) {
  const Process& original = fixture.start_live_member("writer", {{"relay"}});
  const Process& relay = fixture.start_live_member("relay");
  const Process& former = fixture.start_live_member("former", {{"writer"}});
  insert_part(relay, "a", "a");
  wait_for_convergence();
  saved_head = fixture.bucket.find_body(get_head_key("writer")).value();
  insert_part(original, "lost", "lost");
  wait_for_convergence();
  ASSERT_TRUE(fixture.time.run(former.member->set_follow_rules({})));
  stop_member(original);
  const Process& writer = restore_writer({{"relay"}});
  wait_for_convergence();
  fixture.bucket.add_fault({.kind = FaultKind::stall,
                            .duration = 4s,
                            .key_prefix = get_head_key("writer"),
                            .operations = {FaultOperation::put},
                            .delay = 4s});
  ASSERT_TRUE(fixture.time.run(relay.member->set_follow_rules({{"former"}})));
  insert_part(writer, "new", "new");
  wait_for_convergence();
  repair_writer(writer);
  EXPECT_THAT(fixture.list_part_names(relay, "t"), ElementsAre("a", "lost"));
  EXPECT_THAT(fixture.list_part_names(writer, "t"), ElementsAre("a", "new"));
}

TEST_F(HistoryTest, DirectAndIndirectFollowersRefuseTheTableUntilTheRepair) {
  const auto& relay = fixture.start_live_member("relay", {{"writer"}});
  const auto& sink = fixture.start_live_member("sink", {{"relay"}});
  write_lost_history(fixture.start_live_member("writer"));
  const auto& writer = restore_writer();
  wait_for_convergence();
  EXPECT_THAT(try_repair(sink, /*is_dry_run=*/true).value().namespaces.at(0).losses,
              ElementsAre(::testing::EndsWith("on member relay have dropped 2 parts and added 2")));
  wait_for_convergence();
  for (const Process* process : {&relay, &sink}) expect_refusal(*process);
  EXPECT_TRUE(read_part(sink, "p", insert_part(relay, "p", "p", "own"), "own"));
  repair_writer(sink);
  for (const Process* process : {&writer, &relay, &sink}) expect_restored_parts(*process);
}

/// The parameter is the number of reads of the follower's head that precede the stall.
struct SlowRepairTest : HistoryTest, ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, SlowRepairTest, ::testing::Range(0, 4));

TEST_P(SlowRepairTest, KeepsTheTransactionsThatFollowAnotherRepair) {
  const auto& relay = fixture.start_live_member("relay", {{"writer"}});
  const auto& slow = fixture.start_live_member("slow");
  write_lost_history(fixture.start_live_member("writer"));
  const auto& writer = restore_writer();
  wait_for_convergence();
  insert_part(writer, "d", "d");
  emulator::FaultRule stall{.kind = FaultKind::stall,
                            .access_key = "slow",
                            .key_prefix = get_head_key("relay"),
                            .delay = 9s};
  stall.skip_count = GetParam();
  fixture.bucket.add_fault(stall);
  const Future<Result<RepairReport>> report(fixture.runtime);
  fixture.runtime.spawn([&]() -> Task<> {
    report.set_value(co_await (co_await slow.member->get_maintenance()).value()->repair_pool({}));
  });
  while (fixture.bucket.get_faulted_request_count() == 0) fixture.time.run_for(10ms);
  ASSERT_TRUE(try_repair(writer));
  ASSERT_TRUE(fixture.commit(
      writer, {DropOperation{"t", "a"}, DropOperation{"t", "b"}, DropOperation{"t", "d"},
               InsertOperation{"t", "merged", stage_content(fixture, writer, "merged")}}));
  fixture.time.run_for(5s);
  fixture.bucket.remove_all_faults();
  fixture.time.run(report.wait());
  ASSERT_TRUE(report.get_value()) << format_as(report.get_value().error());
  for (const RepairedNamespace& repaired : report.get_value()->namespaces) {
    EXPECT_THAT(repaired.losses,
                ::testing::Each(::testing::EndsWith("dropped 2 parts and added 2")));
  }
  wait_for_convergence();
  for (const Process* process : {&writer, &relay})
    EXPECT_THAT(fixture.list_part_names(*process, "t"), ElementsAre("merged"));
}

TEST_F(HistoryTest, RefusalNamesTheDivergenceAndExcludesUnrelatedTables) {
  const auto& relay = fixture.start_live_member("relay", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  // The follower refuses the table before it has published the divergence.
  fixture.bucket.add_fault({.kind = FaultKind::stall,
                            .access_key = "relay",
                            .key_prefix = std::string(kPoolStateKey),
                            .operations = {FaultOperation::put},
                            .delay = 1s});
  fixture.bucket.put_body(get_head_key("writer"), saved_head);
  for (int step = 0; step < 100; ++step) {
    fixture.time.run_for(100ms);
    ASSERT_TRUE(fixture.time.run(relay.member->list_parts("unrelated", {})));
    if (!fixture.time.run(relay.member->list_parts("t", {}))) expect_refusal(relay);
  }
  expect_refusal(relay);
}

TEST_F(HistoryTest, RestoredWriterThatWritesAndStopsCausesNoIncompleteTable) {
  const auto& relay = fixture.start_live_member("relay", {{"writer"}});
  const auto& sink = fixture.start_live_member("sink", {{"relay"}});
  write_lost_history(fixture.start_live_member("writer"));
  auto& restored = restore_writer();
  restored.is_unreachable = true;
  insert_part(restored, "d", "d");
  stop_member(restored);
  wait_for_convergence();
  for (const Process* process : {&relay, &sink}) expect_refusal(*process);
  EXPECT_TRUE(has_error(fixture.time.run(relay.member->promote("writer", "*")),
                        ErrorCode::storage_unavailable));
  repair_writer(relay);
  for (const Process* process : {&relay, &sink})
    EXPECT_THAT(fixture.list_part_names(*process, "t"), ElementsAre("a", "b", "d"));
}

TEST_F(HistoryTest, FollowerWithoutARuleDuringTheRestoreReportsItsDivergenceAtOnce) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  ASSERT_TRUE(fixture.time.run(follower.member->set_follow_rules({})));
  auto& writer = restore_writer();
  writer.is_unreachable = true;
  wait_for_convergence();
  ASSERT_TRUE(fixture.time.run(follower.member->set_follow_rules({{"writer"}})));
  fixture.time.run_for(2s);
  expect_refusal(follower);
  repair_writer(writer);
  expect_restored_parts(follower);
}

TEST_F(HistoryTest, StoppedFollowerDetectsTheRestoreAfterTheLogIsTrimmed) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  stop_member(follower);
  const auto& writer = restore_writer();
  insert_part(writer, "p", "p", "other");
  collect_garbage(fixture, writer, 8);
  ASSERT_FALSE(read_member_head(fixture, "writer")
                   .head.has_log_after(parse_position(lost_position).value().sequence));
  const auto& restarted = fixture.start_live_member("follower", {{"writer"}});
  expect_refusal(restarted);
  collect_garbage(fixture, writer, 8);
  repair_writer(writer);
  expect_restored_parts(restarted);
}

TEST_F(HistoryTest, RepairAlsoCoversAStoppedFollower) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  stop_member(follower);
  repair_writer(restore_writer());
  expect_restored_parts(fixture.start_live_member("follower", {{"writer"}}));
}

TEST_F(HistoryTest, DropOfTheDivergedWriterKeepsTheFollowersState) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  const auto& restored = restore_writer();
  insert_part(restored, "d", "d");
  stop_member(restored);
  wait_for_convergence();
  replace_member(follower, "writer");
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("c"));
}

TEST_F(HistoryTest, FollowerThatRecordsItsLostCursorLateConvergesToRestoredHead) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  auto& writer = fixture.start_live_member("writer", {}, "disk");
  insert_part(writer, "a", "a");
  wait_for_convergence();
  saved_head = fixture.bucket.find_body(get_head_key("writer")).value();
  fixture.bucket.add_fault(
      {.duration = 12s, .access_key = "follower", .operations = {FaultOperation::put}});
  ASSERT_TRUE(read_part(follower, "lost", insert_part(writer, "lost", "lost")));
  writer.kill();
  fixture.bucket.put_body(get_head_key("writer"), saved_head);
  Process& restored = fixture.start_process({.name = "writer", .is_gc_enabled = false}, "disk");
  restored.is_unreachable = true;
  ASSERT_TRUE(fixture.time.run(restored.member->wait_until_live(30s)));
  insert_part(restored, "b", "b");
  fixture.time.run_for(30s);
  repair_writer(restored);
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("a", "b"));
}

TEST_F(HistoryTest, PositionAfterRestoreNeverSelectsLostBytes) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  const auto& writer = restore_writer();
  const std::string position = insert_part(writer, "c", "new");
  EXPECT_GT(parse_position(position).value(), parse_position(lost_position).value());
  EXPECT_TRUE(read_part(follower, "c", position).error().is_transient());
  repair_writer(writer);
  EXPECT_EQ(read_part(follower, "c", position), make_files("new"));
  EXPECT_TRUE(has_error(fixture.time.run(writer.member->read_changes(lost_position, 1s)),
                        ErrorCode::not_found));
}

TEST_F(HistoryTest, MountThroughASlowerStoreNodeReusesNoLostSequence) {
  auto& writer = fixture.start_live_member("writer", {}, "disk");
  insert_part(writer, "a", "a");
  saved_head = fixture.bucket.find_body(get_head_key("writer")).value();
  lost_position = insert_part(writer, "b", "lost");
  writer.kill();
  fixture.bucket.put_body(get_head_key("writer"), saved_head);
  fixture.time.shift_wall_time(-3s);
  const auto& restored = fixture.start_live_member("writer", {}, "disk");
  EXPECT_GT(parse_position(insert_part(restored, "b", "new")).value(),
            parse_position(lost_position).value());
}

TEST_F(HistoryTest, RestoredWriterRecoversLostTransactionsFromMutualFollower) {
  const auto& other = fixture.start_live_member("other", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer", {{"other"}}));
  const auto& writer = restore_writer({{"other"}});
  repair_writer(writer);
  for (const Process* process : {&writer, &other}) {
    EXPECT_THAT(fixture.list_part_names(*process, "t"), ElementsAre("c"));
  }
  EXPECT_EQ(read_part(other, "d", insert_part(writer, "d", "d")), make_files("d"));
}

TEST_F(HistoryTest, InputsOfALostMergeStayIfAnotherLostHistoryHidesItsOutput) {
  const auto& lagging = fixture.start_live_member("lagging", {{"writer"}});
  const auto& writer = fixture.start_live_member("writer");
  save_head_after_collections(writer);
  const auto merged = stage_content(fixture, writer, "c");
  const auto merge = fixture.commit(writer, {DropOperation{"t", "a"}, DropOperation{"t", "b"},
                                             InsertOperation{"t", "c", merged}});
  ASSERT_TRUE(read_part(lagging, "c", merge.value().position));
  stop_member(lagging);
  stop_member(writer);
  const auto& second_writer = restore_writer();
  const auto& relay = fixture.start_live_member("relay", {{"writer"}});
  ASSERT_TRUE(read_part(relay, "d", insert_part(second_writer, "d", "d")));
  stop_member(relay);
  stop_member(second_writer);

  const auto& restored = restore_writer_with_lagging_source();
  wait_for_convergence();
  repair_writer(restored);
  EXPECT_THAT(fixture.list_part_names(restored, "t"), ElementsAre("a", "b", "d"));
}

TEST_F(HistoryTest, InputOfALostMoveStaysIfANewInsertHidesItsOutputInAnotherTable) {
  const auto& other = fixture.start_live_member("other", {{"writer"}});
  const auto& writer = fixture.start_live_member("writer");
  save_head_after_collections(writer);
  const auto staged = stage_content(fixture, writer, "a");
  const auto moved =
      fixture.commit(writer, {DropOperation{"t", "a"}, InsertOperation{"u", "a", staged}});
  ASSERT_TRUE(read_part(other, "a", moved.value().position, "u"));
  stop_member(other);
  stop_member(writer);
  const auto& restored = restore_writer();
  insert_part(restored, "d", "d", "u");
  ASSERT_TRUE(fixture.time.run(restored.member->set_follow_rules({{"other"}})));
  wait_for_convergence();
  repair_writer(restored);
  EXPECT_THAT(fixture.list_part_names(restored, "t"), ElementsAre("a", "b"));
  EXPECT_THAT(fixture.list_part_names(restored, "u"), ElementsAre("d"));
}

}  // namespace
}  // namespace blobpool
