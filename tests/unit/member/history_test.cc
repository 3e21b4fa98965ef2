// Followers of a source that is unreadable or relayed.

#include "history_fixture.h"

namespace blobpool {
namespace {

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

TEST_F(HistoryTest, LostPositionIsRefusedAfterManyMounts) {
  write_lost_history(fixture.start_live_member("writer"));
  const Process* writer = &restore_writer();
  const std::string kept_position = insert_part(*writer, "p", "p", "idle");
  std::string last_position;
  for (int index = 0; index < 40; ++index) {
    stop_member(*writer);
    writer = &fixture.start_live_member("writer");
    last_position = insert_part(*writer, std::to_string(index), "content");
  }
  const Process& follower = fixture.start_live_member("follower", {{"writer"}});
  for (const Process* process : {writer, &follower}) {
    EXPECT_TRUE(read_part(*process, "a", last_position));
    EXPECT_TRUE(has_error(read_part(*process, "a", lost_position), ErrorCode::unproven));
    // The table's version vector proves that the history has this position.
    EXPECT_TRUE(read_part(*process, "p", kept_position, "idle"));
  }
}

TEST_F(HistoryTest, PositionInAnEvictedGapIsRefused) {
  constexpr std::size_t kMaxGapCount = 10'000;
  write_lost_history(fixture.start_live_member("writer"));
  const Process* writer = &restore_writer();
  const std::string kept_position = insert_part(*writer, "p", "p", "idle");
  std::string last_position;
  const auto mount_again = [&](int count) {
    for (int index = 0; index < count; ++index) {
      stop_member(*writer);
      writer = &fixture.start_live_member("writer");
      last_position = insert_part(*writer, "after-" + last_position, "content");
    }
  };
  mount_again(1);
  collect_garbage(fixture, *writer, 8);  // Writes a checkpoint.
  stop_member(*writer);

  // Copies of the newest gap replace as many mounts.
  Head head = read_member_head(fixture, "writer").head;
  SummaryRecords summary = decode_summary(head.checkpoint.summary.value().inline_content).value();
  const auto mount_count = static_cast<int>(summary.sequence_gaps.size());
  summary.sequence_gaps.resize(kMaxGapCount, SequenceGap(summary.sequence_gaps.back()));
  const Bytes encoded = encode_summary(summary);
  head.checkpoint.summary = {.inline_content = encoded, .size = encoded.size()};
  fixture.bucket.put_body(get_head_key("writer"), encode_head(head));
  writer = &fixture.start_live_member("writer");
  mount_again(mount_count);

  const Process& follower = fixture.start_live_member("follower", {{"writer"}});
  for (const Process* process : {writer, &follower}) {
    EXPECT_TRUE(read_part(*process, "a", last_position));
    const Error error = read_part(*process, "a", lost_position).error_or({});
    EXPECT_EQ(error.code, ErrorCode::unproven);
    EXPECT_THAT(error.message, ::testing::HasSubstr("precedes the recorded mounts"));
    // The table's version vector proves that the history has this position.
    EXPECT_TRUE(read_part(*process, "p", kept_position, "idle"));
  }
}

TEST_F(HistoryTest, StoppedFollowerNoticesARestoredHeadAfterManyMounts) {
  const Process& writer_before = fixture.start_live_member("writer");
  const Process& follower_before = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(writer_before);
  stop_member(follower_before);
  const Process* writer = &restore_writer();
  for (int index = 0; index < 40; ++index) {
    stop_member(*writer);
    writer = &fixture.start_live_member("writer");
    insert_part(*writer, std::to_string(index), "content", "later");
  }
  const Process& follower = fixture.start_live_member("follower", {{"writer"}});
  wait_for_convergence();
  expect_refusal(follower);
  repair_writer(follower);
  EXPECT_EQ(fixture.list_part_names(follower, "t"), fixture.list_part_names(*writer, "t"));
}

TEST_F(HistoryTest, FollowerRefusesASourceThatHasEvictedTheGapsAtItsCursor) {
  const Process& writer_before = fixture.start_live_member("writer");
  const Process& follower_before = fixture.start_live_member("follower", {{"writer"}});
  write_lost_history(writer_before);
  stop_member(follower_before);
  const Process* writer = &restore_writer();
  insert_part(*writer, "p", "p", "later");
  stop_member(*writer);
  // Each batch has the gap of one mount.
  constexpr std::uint64_t kGapLength = 2000;
  Head head = read_member_head(fixture, "writer").head;
  LogEntry entry{head.get_sequence() + 1, head.get_sequence(), head.generation,
                 head.get_chain_checksum()};
  std::vector<Bytes> batches;
  for (int index = 0; index < 10'000; ++index) {
    entry.last_sequence += kGapLength + 1;
    batches.push_back(encode_batch({.generation = head.generation,
                                    .previous_checksum = entry.chain_checksum,
                                    .transactions = {{.sequence = entry.last_sequence}},
                                    .gap_length = kGapLength}));
    entry.chain_checksum = get_chain_checksum(batches.back());
  }
  entry.segment.inline_content = encode_segment(batches);
  entry.segment.size = entry.segment.inline_content.size();
  head.log.push_back(entry);
  head.confirm_log();
  fixture.bucket.put_body(get_head_key("writer"), encode_head(head));
  writer = &fixture.start_live_member("writer");
  const Process& follower = fixture.start_live_member("follower", {{"writer"}});
  fixture.time.run_for(30s);
  EXPECT_TRUE(has_error(fixture.time.run(follower.member->list_parts("t", {})),
                        ErrorCode::storage_unavailable));
  insert_part(*writer, "new", "new");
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

TEST_F(HistoryTest, RepairRepeatsALostReissueRequestWithinTheRecoveryBound) {
  const auto& relay = fixture.start_live_member("relay", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  auto& writer = restore_writer();
  wait_for_convergence();
  writer.is_unreachable = true;
  writer.runtime.spawn([&writer]() -> Task<> {
    co_await writer.runtime.sleep_for(10s);
    writer.is_unreachable = false;
  });
  const TimePoint start_time = fixture.time.get_time();
  ASSERT_TRUE(try_repair(relay));
  EXPECT_LT(to_seconds(fixture.time.get_time() - start_time), 30);
  wait_for_convergence();
  expect_restored_parts(relay);
}

TEST_F(HistoryTest, RepairRepeatsAStalledFenceWithinTheRecoveryBound) {
  const auto& relay = fixture.start_live_member("relay", {{"writer"}});
  write_lost_history(fixture.start_live_member("writer"));
  stop_member(restore_writer());
  wait_for_convergence();
  fixture.bucket.add_fault({.kind = FaultKind::stall,
                            .duration = 10s,
                            .key_prefix = get_head_key("writer"),
                            .operations = {FaultOperation::put},
                            .delay = 10min});
  const TimePoint start_time = fixture.time.get_time();
  ASSERT_TRUE(try_repair(relay));
  EXPECT_LT(to_seconds(fixture.time.get_time() - start_time), 30);
  wait_for_convergence();
  expect_restored_parts(relay);
}

}  // namespace
}  // namespace blobpool
