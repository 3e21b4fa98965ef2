// Followers of a source whose history is rolled back, replaced, dropped or unreadable.

#include "member/position.h"
#include "member_test_support.h"

namespace blobpool {
namespace {

using Process = MemberFixture::Process;

struct HistoryTest : ::testing::Test {
  std::string insert_part(const Process& process, const std::string& part,
                          const std::string& content, const std::string& table = "t") {
    return fixture.insert_part(process, table, part, make_files(content)).value().position;
  }
  Result<Files> read_part(const Process& process, const std::string& part,
                          const std::string& position, const std::string& table = "t") {
    return fixture.time.run(testing::read_part(*process.member, table, part, {position}));
  }
  std::string get_head_key(std::string_view member) {
    return make_head_key(read_member_head(fixture, member).head.namespace_id);
  }
  void stop_member(const Process& process) {
    ASSERT_TRUE(fixture.time.run(process.member->release(10s)));
  }
  void drop_member(const Process& caller, const std::string& name) {
    Maintenance* maintenance = fixture.time.run(caller.member->get_maintenance()).value();
    ASSERT_TRUE(fixture.time.run(maintenance->drop_member(name, /*is_dry_run=*/false)));
  }
  void wait_for_convergence() { fixture.time.run_for(15s); }

  /// Inserts the parts a and b, saves the head, merges them into c, and inserts into a new table.
  void write_lost_history(const Process& writer) {
    insert_part(writer, "a", "a");
    insert_part(writer, "b", "b");
    wait_for_convergence();
    saved_head = fixture.bucket.find_body(get_head_key("writer")).value();
    const auto merged = stage_content(fixture, writer, "lost");
    lost_position = fixture
                        .commit(writer, {DropOperation{"t", "a"}, DropOperation{"t", "b"},
                                         InsertOperation{"t", "c", merged}})
                        .value()
                        .position;
    insert_part(writer, "p", "lost", "lost_table");
    wait_for_convergence();
    stop_member(writer);
  }
  Process& restore_writer(std::vector<FollowRule> rules = {}) {
    fixture.bucket.put_body(get_head_key("writer"), saved_head);
    return fixture.start_live_member("writer", std::move(rules));
  }
  /// The writer catches up with "relay" first, and then with "lagging", before its reissue.
  Process& restore_writer_with_lagging_source() {
    const auto fault =
        fixture.bucket.add_fault({.access_key = "writer", .key_prefix = get_head_key("lagging")});
    Process& writer = restore_writer({{"relay"}, {"lagging"}});
    fixture.bucket.remove_fault(fault);
    fixture.time.run_for(2s);
    return writer;
  }
  /// Inserts the parts a and b, and saves the head once no log is replayable from its start.
  void save_head_after_collections(const Process& writer) {
    insert_part(writer, "a", "a");
    insert_part(writer, "b", "b");
    wait_for_convergence();
    collect_garbage(fixture, writer, 8);
    saved_head = fixture.bucket.find_body(get_head_key("writer")).value();
  }
  void expect_restored_parts(const Process& process) {
    EXPECT_THAT(fixture.list_part_names(process, "t"), ElementsAre("a", "b"));
    EXPECT_THAT(fixture.list_part_names(process, "lost_table"), IsEmpty());
    EXPECT_EQ(read_part(process, "a", ""), make_files("a"));
  }

  MemberFixture fixture{{.gc_grace = 1s}};
  Bytes saved_head;
  std::string lost_position;
};

TEST_F(HistoryTest, RestoredWriterReadsAFollowersHeadAgainAfterAPermanentError) {
  const Process& follower = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  stop_member(follower);
  const std::string key = get_head_key("follower");
  const Bytes head = fixture.bucket.find_body(key).value();
  fixture.bucket.put_body(key, Bytes("damage"));
  restore_writer().is_unreachable = true;
  wait_for_convergence();
  fixture.bucket.put_body(key, head);
  const Process& restarted = fixture.start_live_member("follower", {{"writer"}});
  wait_for_convergence();
  expect_restored_parts(restarted);
}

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
  EXPECT_THAT(fixture.list_part_names(relay, "t"), ElementsAre("a", "lost"));
  EXPECT_THAT(fixture.list_part_names(writer, "t"), ElementsAre("a", "new"));
}

TEST_F(HistoryTest, ChainOfFollowersConvergesToRestoredHead) {
  const auto& relay = fixture.start_live_member("relay", {{"writer"}});
  const auto& sink = fixture.start_live_member("sink", {{"relay"}});
  write_lost_history(fixture.start_live_member("writer"));
  const auto& writer = restore_writer();
  wait_for_convergence();
  for (const Process* process : {&writer, &relay, &sink}) expect_restored_parts(*process);
}

TEST_F(HistoryTest, FollowerThatWasStoppedAndReachesNoPeerConvergesToRestoredHead) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  stop_member(follower);
  restore_writer().is_unreachable = true;
  wait_for_convergence();
  expect_restored_parts(fixture.start_live_member("follower", {{"writer"}}));
}

TEST_F(HistoryTest, RestoredWriterThatStopsBeforeItsReissueCausesNoPartialListing) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  auto& restored = restore_writer();
  restored.is_unreachable = true;
  const std::string position = insert_part(restored, "d", "d");
  stop_member(restored);
  wait_for_convergence();
  EXPECT_EQ(read_part(follower, "d", position), make_files("d"));
  EXPECT_TRUE(has_error(fixture.time.run(follower.member->list_parts("t", {})),
                        ErrorCode::storage_unavailable));
  EXPECT_TRUE(has_error(fixture.time.run(follower.member->promote("writer", "*")),
                        ErrorCode::storage_unavailable));
  const auto count_resynchronizations = [&] {
    return fixture.get_status(follower).statistics.replication.resynchronization_count;
  };
  const std::uint64_t resynchronization_count = count_resynchronizations();
  wait_for_convergence();
  EXPECT_EQ(count_resynchronizations(), resynchronization_count);

  fixture.start_live_member("writer");
  wait_for_convergence();
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("a", "b", "d"));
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
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("a", "b"));
}

TEST_F(HistoryTest, PositionAfterRestoreNeverSelectsLostBytes) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  const auto& writer = restore_writer();
  const std::string position = insert_part(writer, "c", "new");
  EXPECT_GT(parse_position(position).value(), parse_position(lost_position).value());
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
  wait_for_convergence();
  for (const Process* process : {&writer, &other}) {
    EXPECT_THAT(fixture.list_part_names(*process, "t"), ElementsAre("c"));
  }
  EXPECT_EQ(read_part(other, "d", insert_part(writer, "d", "d")), make_files("d"));
}

TEST_F(HistoryTest, RestoredWriterAppliesTheOwnDropOfALaggingMutualFollower) {
  const auto& relay = fixture.start_live_member("relay", {{"writer"}});
  const auto& lagging = fixture.start_live_member("lagging", {{"writer"}});
  const auto& writer = fixture.start_live_member("writer");
  save_head_after_collections(writer);
  ASSERT_TRUE(read_part(lagging, "c", insert_part(writer, "c", "c")));
  ASSERT_TRUE(fixture.commit(lagging, {DropOperation{"t", "a"}}));
  stop_member(lagging);
  ASSERT_TRUE(read_part(relay, "d", insert_part(writer, "d", "d")));
  stop_member(relay);
  stop_member(writer);

  const auto& restored = restore_writer_with_lagging_source();
  const auto& restarted = fixture.start_live_member("lagging", {{"writer"}});
  wait_for_convergence();
  for (const Process* process : {&restored, &restarted})
    EXPECT_THAT(fixture.list_part_names(*process, "t"), ElementsAre("b", "c", "d"));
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
  EXPECT_THAT(fixture.list_part_names(restored, "t"), ElementsAre("a", "b"));
  EXPECT_THAT(fixture.list_part_names(restored, "u"), ElementsAre("d"));
}

TEST_F(HistoryTest, RecreatedMemberReplacesThePartOfItsPredecessor) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  const auto& old_writer = fixture.start_live_member("writer");
  insert_part(old_writer, "p", "old");
  ASSERT_TRUE(read_part(follower, "q", insert_part(old_writer, "q", "old")));
  stop_member(old_writer);
  drop_member(follower, "writer");
  const std::string position = insert_part(fixture.start_live_member("writer"), "p", "new");
  EXPECT_EQ(read_part(follower, "p", position), make_files("new"));
  const auto& new_follower = fixture.start_live_member("new-follower", {{"writer"}});
  EXPECT_THAT(fixture.list_part_names(new_follower, "t"), ElementsAre("p"));
}

TEST_F(HistoryTest, IndirectFollowerRecognizesARecreatedMemberBeforeItShowsItsPart) {
  const auto& old_writer = fixture.start_live_member("writer");
  const auto& relay = fixture.start_live_member("relay", {{"writer"}});
  const auto& reader = fixture.start_live_member("reader", {{"relay"}});
  ASSERT_TRUE(read_part(reader, "p", insert_part(old_writer, "p", "old")));
  const auto fault = fixture.bucket.add_fault({.access_key = "reader", .key_prefix = "pool/state"});
  stop_member(old_writer);
  drop_member(relay, "writer");
  const std::string position = insert_part(fixture.start_live_member("writer"), "p", "new");
  wait_for_convergence();
  const Result<Files> early_read = read_part(reader, "p", position);
  ASSERT_FALSE(early_read);
  EXPECT_TRUE(early_read.error().is_transient());
  fixture.bucket.remove_fault(fault);
  EXPECT_EQ(read_part(reader, "p", position), make_files("new"));
}

TEST_F(HistoryTest, PartOfTheLaterOfTwoDroppedNamespacesStaysReadable) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  for (const char* content : {"old", "new"}) {
    const auto& writer = fixture.start_live_member("writer");
    ASSERT_TRUE(read_part(follower, "p", insert_part(writer, "p", content)));
    stop_member(writer);
    drop_member(follower, "writer");
  }
  wait_for_convergence();
  EXPECT_EQ(fixture.read_part(follower, "t", "p"), make_files("new"));
}

TEST_F(HistoryTest, RuleOfAnUnreadableSourceStaysUntilItsRelinksAreRecovered) {
  const auto& writer = fixture.start_live_member("writer");
  auto* follower = &fixture.start_live_member("follower", {{"writer"}}, "disk");
  ASSERT_TRUE(read_part(*follower, "p", insert_part(writer, "p", "p")));
  follower->kill();
  stop_member(writer);
  const std::string key = get_head_key("writer");
  const Bytes head = fixture.bucket.find_body(key).value();
  fixture.bucket.put_body(key, Bytes("damage"));

  follower = &fixture.start_live_member("follower", {}, "disk");
  insert_part(*follower, "own", "own");
  follower->kill();
  follower = &fixture.start_live_member("follower", {}, "disk");
  EXPECT_TRUE(read_part(*follower, "own", ""));
  EXPECT_TRUE(has_error(read_part(*follower, "p", ""), ErrorCode::storage_unavailable));
  EXPECT_TRUE(has_error(fixture.time.run(follower->member->list_parts("t", {})),
                        ErrorCode::storage_unavailable));
  fixture.bucket.put_body(key, head);
  wait_for_convergence();
  insert_part(fixture.start_live_member("writer"), "later", "later");
  wait_for_convergence();
  EXPECT_THAT(fixture.list_part_names(*follower, "t"), ElementsAre("own", "p"));
}

TEST_F(HistoryTest, BaseFromAnUnreadableSourceIsUnavailableAndNotAbsent) {
  const auto& writer = fixture.start_live_member("writer");
  auto* follower = &fixture.start_live_member("follower", {{"writer"}}, "disk");
  fixture.bucket.add_fault({.access_key = "writer", .key_prefix = "blobs/"});
  const std::string position = insert_part(writer, "p", "p");
  ASSERT_EQ(fixture.time.run(follower->member->list_parts("t", {position})).value().size(), 1);
  follower->kill();
  fixture.bucket.put_body(get_head_key("writer"), Bytes("damage"));
  wait_for_convergence();

  follower = &fixture.start_live_member("follower", {{"writer"}}, "disk");
  const auto mutation = fixture.time.run(follower->member->begin_part()).value();
  EXPECT_TRUE(has_error(fixture.time.run(mutation->keep_files("t", "p", {})),
                        ErrorCode::storage_unavailable));
}

TEST_F(HistoryTest, OwnInsertDoesNotHideTheDependencyOfANewTable) {
  const auto& writer = fixture.start_live_member("writer");
  auto* follower = &fixture.start_live_member("follower", {{"writer"}}, "disk");
  // The relink stays pending until its blob is uploaded.
  fixture.bucket.add_fault({.access_key = "writer", .key_prefix = "blobs/"});
  const std::string position = insert_part(writer, "p", "p");
  ASSERT_EQ(fixture.time.run(follower->member->list_parts("t", {position})).value().size(), 1);
  insert_part(*follower, "own", "own");
  follower->kill();
  fixture.bucket.put_body(get_head_key("writer"), Bytes("damage"));
  wait_for_convergence();

  follower = &fixture.start_live_member("follower", {{"writer"}}, "disk");
  EXPECT_TRUE(has_error(fixture.time.run(follower->member->list_parts("t", {})),
                        ErrorCode::storage_unavailable));
}

TEST_F(HistoryTest, DroppedSourceStaysUntilItsFollowerHasRecoveredWhatItShowed) {
  const auto& operator_member = fixture.start_live_member("operator");
  const auto& writer = fixture.start_live_member("writer");
  auto& follower = fixture.start_live_member("follower", {{"writer"}});
  const auto fault = fixture.bucket.add_fault(
      {.kind = FaultKind::throttle, .access_key = "follower", .operations = {FaultOperation::put}});
  ASSERT_TRUE(read_part(follower, "p", insert_part(writer, "p", "p")));
  fixture.time.run_for(5s);
  EXPECT_GE(fixture.get_status(follower).statistics.replication.uncommitted_relink_age, 5s);
  follower.kill();
  stop_member(writer);
  drop_member(operator_member, "writer");
  collect_garbage(fixture, operator_member, 8);
  fixture.bucket.remove_fault(fault);

  const auto& restarted = fixture.start_live_member("follower", {{"writer"}});
  EXPECT_EQ(read_part(restarted, "p", ""), make_files("p"));
  ASSERT_TRUE(fixture.commit(restarted, {DropOperation{"t", "p"}}));
  collect_garbage(fixture, operator_member, 8);
  EXPECT_EQ(open_pool(fixture)->get_cached_state()->find_registration("writer"), nullptr);
}

TEST_F(HistoryTest, UnreadableSourceAffectsOnlyItsTables) {
  const auto& damaged = fixture.start_live_member("damaged");
  const auto& throttled = fixture.start_live_member("throttled");
  const auto& healthy = fixture.start_live_member("healthy");
  const std::vector<FollowRule> rules{{"damaged"}, {"throttled"}, {"healthy"}};
  auto& follower = fixture.start_live_member("follower", rules);
  insert_part(damaged, "p", "p", "damaged");
  insert_part(throttled, "p", "p", "throttled");
  wait_for_convergence();
  stop_member(damaged);
  stop_member(throttled);
  follower.kill();
  const std::string key = get_head_key("damaged");
  const Bytes head = fixture.bucket.find_body(key).value();
  fixture.bucket.put_body(key, Bytes(std::string("damaged")));
  const auto fault = fixture.bucket.add_fault(
      {.kind = FaultKind::throttle, .key_prefix = get_head_key("throttled")});

  const auto& restarted = fixture.start_live_member("follower", rules);
  EXPECT_TRUE(read_part(restarted, "p", insert_part(restarted, "p", "p", "own"), "own"));
  EXPECT_TRUE(read_part(restarted, "p", insert_part(healthy, "p", "p", "healthy"), "healthy"));
  for (const std::string table : {"damaged", "throttled"}) {
    EXPECT_TRUE(has_error(read_part(restarted, "p", "", table), ErrorCode::storage_unavailable));
    EXPECT_FALSE(fixture.commit(restarted, {DropOperation{table, "p"}}));
  }
  fixture.bucket.put_body(key, head);
  fixture.bucket.remove_fault(fault);
  wait_for_convergence();
  for (const std::string table : {"damaged", "throttled"})
    EXPECT_TRUE(read_part(restarted, "p", "", table));
}

TEST_F(HistoryTest, OwnPartThatAnUnreadableSourceHasDroppedDoesNotReturn) {
  const auto& other = fixture.start_live_member("other", {{"writer"}});
  auto& writer = fixture.start_live_member("writer", {{"other"}});
  ASSERT_TRUE(read_part(other, "p", insert_part(writer, "p", "p")));
  const std::string position = fixture.commit(other, {DropOperation{"t", "p"}})->position;
  ASSERT_TRUE(has_error(read_part(writer, "p", position), ErrorCode::not_found));
  writer.kill();
  stop_member(other);
  fixture.bucket.put_body(get_head_key("other"), Bytes(std::string("damaged")));
  EXPECT_TRUE(has_error(read_part(fixture.start_live_member("writer", {{"other"}}), "p", ""),
                        ErrorCode::storage_unavailable));
}

TEST_F(HistoryTest, PositionWaitsForTableThatArrivesThroughRelay) {
  const auto& writer = fixture.start_live_member("writer");
  fixture.start_live_member("relay", {{"writer"}});
  stop_member(fixture.start_live_member("unrelated"));
  const auto& reader =
      fixture.start_live_member("reader", {{"writer", "events*"}, {"relay", "t"}, {"unrelated"}});
  EXPECT_TRUE(read_part(reader, "p", insert_part(writer, "p", "p")));
  const std::string position = fixture.commit(writer, {DropOperation{"t", "p"}}).value().position;
  EXPECT_EQ(read_part(reader, "p", position).error_or({}).message, "table=t has no part=p");
  EXPECT_TRUE(has_error(read_part(reader, "p", position, "unfollowed"), ErrorCode::not_found));
}

TEST_F(HistoryTest, TableListingWaitsForRelayThatIsAlsoFollowedWithPattern) {
  const auto& writer = fixture.start_live_member("writer");
  fixture.start_live_member("first", {{"writer"}});
  fixture.start_live_member("second", {{"first"}});
  const auto& reader = fixture.start_live_member("reader", {{"first", "events*"}, {"second"}});
  const std::string position = insert_part(writer, "p", "p");
  EXPECT_EQ(fixture.time.run(reader.member->list_tables({.min_position = position})).value().size(),
            1);
}

TEST_F(HistoryTest, ChangedPatternAmongMutualFollowersCausesOneResynchronization) {
  const auto& first = fixture.start_live_member("first", {{"second", "x*"}});
  const auto& second = fixture.start_live_member("second", {{"first"}});
  insert_part(second, "p", "p", "b");
  wait_for_convergence();
  ASSERT_TRUE(fixture.time.run(first.member->set_follow_rules({{"second"}})));
  for (int index = 0; index < 100; ++index) {
    insert_part(first, std::to_string(index), "a", "a");
    insert_part(second, std::to_string(index), "b", "b");
    fixture.time.run_for(200ms);
  }
  wait_for_convergence();
  EXPECT_EQ(fixture.get_status(first).statistics.replication.resynchronization_count, 1);
  EXPECT_EQ(fixture.get_status(second).statistics.replication.resynchronization_count, 0);
  for (const Process* process : {&first, &second})
    EXPECT_EQ(fixture.get_status(*process).part_count, 201);
}

TEST_F(HistoryTest, ChangesReportOnlyWhatAListingShows) {
  const auto& writer = fixture.start_live_member("writer");
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  const std::string start =
      fixture.time.run(follower.member->read_changes("", 0s)).value().position;
  ASSERT_TRUE(read_part(follower, "p", insert_part(writer, "p", "p")));
  ASSERT_TRUE(fixture.commit(follower, {RelinkOperation{"writer", "t", "p"}}));
  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"t", "p"}}));
  wait_for_convergence();
  const ChangeList changes = fixture.time.run(follower.member->read_changes(start, 0s)).value();
  ASSERT_EQ(changes.transactions.size(), 1);
  EXPECT_EQ(changes.transactions[0].inserts.size(), 1);
  EXPECT_THAT(changes.transactions[0].drops, IsEmpty());
}

TEST_F(HistoryTest, PartThatFollowerShowedCanBeRelinkedFromItBeforeItIsDurable) {
  const auto& writer = fixture.start_live_member("writer");
  auto& follower = fixture.start_live_member("follower", {{"writer", "t"}});
  const auto& replica = fixture.start_live_member("replica");
  insert_part(writer, "p", "p", "unfollowed");
  ASSERT_TRUE(read_part(follower, "p", insert_part(writer, "p", "p")));
  follower.kill();
  ASSERT_TRUE(fixture.commit(replica, {RelinkOperation{"follower", "t", "p"}}));
  EXPECT_EQ(read_part(replica, "p", ""), make_files("p"));
  EXPECT_TRUE(has_error(fixture.commit(replica, {RelinkOperation{"follower", "unfollowed", "p"}}),
                        ErrorCode::not_found));
}

}  // namespace
}  // namespace blobpool
