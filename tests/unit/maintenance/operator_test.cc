#include "gc/leader/shared_state.h"
#include "support/collector_fixture.h"

namespace blobpool {
namespace {

struct OperatorTest : ::testing::Test, CollectorFixture {
  void configure(CollectorSettings settings) {
    ASSERT_TRUE(time.run(collector->configure_collector(settings)));
  }

  /// The next collection deletes the parts.
  void drop_parts_and_wait(std::uint64_t part_count) {
    for (std::uint64_t seed = 0; seed < part_count; ++seed) {
      insert(*writer, "p", seed);
      drop(*writer, "p");
    }
    collect_repeatedly(kCollectionsUntilDeletion - 1);
  }

  std::string find_largest_blob() {
    return std::ranges::max(list_blobs(), {}, [&](const std::string& key) {
      return bucket.find_body(key).value_or({}).size();
    });
  }
};

TEST_F(OperatorTest, DryRunPredictsTheNextRoundAndWritesNothing) {
  drop_parts_and_wait(2);
  for (const bool is_full : {false, true}) {
    const std::vector<std::string> keys = bucket.list_keys();
    bucket.set_write_observer([](const auto& write) { EXPECT_NE(write.access_key, "collector"); });
    const CollectionResult predicted = collect({.is_full = is_full, .is_dry_run = true}).value();
    EXPECT_EQ(predicted.deleted_blob_count, list_blobs().size());
    bucket.set_write_observer({});
  }
  const CollectionResult predicted = collect({.is_dry_run = true}).value();
  const CollectionResult actual = collect().value();
  EXPECT_EQ(predicted.generation, actual.generation);
  EXPECT_EQ(predicted.deleted_bytes, actual.deleted_bytes);
}

TEST_F(OperatorTest, CollectionOnFollowerReportsWhatTheLeaderDeleted) {
  drop_parts_and_wait(2);
  const std::size_t blob_count = list_blobs().size();
  const auto& background = start_collector("background", true);
  time.run_for(500ms);
  EXPECT_EQ(collect().value().deleted_blob_count, blob_count);
  EXPECT_TRUE(background.collector->is_leader());
  EXPECT_FALSE(collector->is_leader());
  EXPECT_EQ(get_collector_status().leader, "background");
}

TEST_F(OperatorTest, FullCollectionRunsARoundThatARepairHasPostponed) {
  collect_repeatedly(1);
  Pool& pool = *start_collector("repair").pool;
  const auto collection = start_task(collector->collect_garbage({.is_full = true}));
  time.run_for(500ms);
  Generation postponed_generation = 0;
  const auto postpone_round = [&](PoolState& current) -> Result<bool> {
    ASSIGN_OR_RETURN(gc::State state, gc::State::decode(current));
    postponed_generation = state.collector.requested_generation() + 1;
    state.collector.set_requested_full_generation(postponed_generation);
    current.collector_state = Bytes(state.collector.SerializeAsString());
    return true;
  };
  ASSERT_TRUE(time.run(pool.update_state(postpone_round, {})));
  ASSERT_TRUE(time.run(collection.wait(time.get_time() + 1min)));
  EXPECT_EQ(collection.get_value().value().generation, postponed_generation);
}

TEST_F(OperatorTest, ExactlyOneMemberLeadsAndAnotherSucceedsIt) {
  std::vector<Process*> members;
  for (const char* name : {"a", "b", "c"}) members.push_back(&start_process({.name = name}));
  while (!members.empty()) {
    time.run_for(10s);
    const auto is_leader = [&](const Process* member) { return get_status(*member).is_gc_leader; };
    ASSERT_EQ(std::ranges::count_if(members, is_leader), 1);
    const auto leader = std::ranges::find_if(members, is_leader);
    (*leader)->kill();
    members.erase(leader);
  }
}

TEST_F(OperatorTest, RateLimitPacesDeletesAndPauseStopsThem) {
  drop_parts_and_wait(8);
  const std::size_t blob_count = list_blobs().size();
  configure({.delete_rate_limit = 1});
  start_process({.name = "leader"});
  while (list_blobs().size() == blob_count) time.run_for(100ms);
  time.run_for(5s);
  EXPECT_GE(list_blobs().size(), blob_count - 6);
  for (int count = 0; count < 40; ++count) EXPECT_NE(get_collector_status().progress.phase, "idle");

  configure({.is_paused = true});
  const std::vector<std::string> remaining_blobs = list_blobs();
  const CollectorStatus status = get_collector_status();
  EXPECT_GE(status.backlog_key_count, remaining_blobs.size());
  EXPECT_TRUE(has_error(collect(), ErrorCode::conflict));
  time.run_for(1min);
  EXPECT_EQ(list_blobs(), remaining_blobs);
  EXPECT_EQ(get_collector_status().generation, status.generation);

  configure({.is_paused = false, .delete_rate_limit = 0});
  time.run_for(10s);
  EXPECT_THAT(list_blobs(), IsEmpty());
}

TEST_F(OperatorTest, StatusNamesTheMemberThatHoldsTheGenerationBack) {
  bucket.add_fault({.kind = FaultKind::error, .access_key = "other", .key_prefix = "pool/state"});
  const auto result = start_task(collector->collect_garbage({}));
  time.run_for(20s);
  const CollectorStatus status =
      time.run(start_collector("viewer").collector->get_collector_status()).value();
  EXPECT_THAT(status.lagging_members, ElementsAre("other"));
  EXPECT_EQ(status.progress.phase, "waiting for members");
  EXPECT_FALSE(result.is_ready());
}

TEST_F(OperatorTest, FsckNamesTheRefsOfAMissingBlob) {
  insert(*writer, "p", 1);
  ASSERT_TRUE(commit(*other, {RelinkOperation{"writer", "t", "p"}}));
  time.run_for(2s);
  const std::string key = find_largest_blob();
  insert(*writer, "intact", 2);
  bucket.delete_key(key);
  const CheckReport report = check_pool(false);
  ASSERT_EQ(report.problems.size(), 1);
  EXPECT_EQ(report.problems[0].key, key);
  EXPECT_THAT(report.problems[0].refs, ElementsAre("other:t/p", "writer:t/p"));
  EXPECT_EQ(report.ref_count, 3);
  EXPECT_EQ(report.manifest_count, 2);
}

TEST_F(OperatorTest, FsckReportsABlobThatIsLostRightAfterItsInsert) {
  insert(*writer, "p", 1);
  for (const std::string& key : list_blobs()) bucket.delete_key(key);
  EXPECT_THAT(check_pool(false).problems, Not(IsEmpty()));
}

TEST_F(OperatorTest, OnlyDeepFsckFindsAFlippedBit) {
  insert(*writer, "p", 1);
  const std::string key = find_largest_blob();
  std::string content(bucket.find_body(key).value_or({}).get_view());
  content[100] ^= 1;
  bucket.put_body(key, Bytes(content));
  EXPECT_THAT(check_pool(false).problems, IsEmpty());
  const CheckReport report = check_pool(true);
  ASSERT_EQ(report.problems.size(), 1);
  EXPECT_THAT(report.problems[0].refs, ElementsAre("writer:t/p"));
}

TEST_F(OperatorTest, SlowFsckBesideCollectorAndFaultyListingsReportsNoProblem) {
  insert(*writer, "kept", 1);
  insert(*writer, "dropped", 2);
  time.run_for(2s);  // Until a head confirms it, reading the head also reads its blobs.
  start_collector("background", true);
  bucket.add_fault({.kind = FaultKind::omit_list_keys, .access_key = "collector"});
  const auto stall = bucket.add_fault(
      {.kind = FaultKind::throttle, .access_key = "collector", .key_prefix = "blobs/"});
  const auto report = start_task(collector->check_pool({.is_deep = true}));
  time.run_for(1s);
  const std::size_t blob_count = list_blobs().size();
  drop(*writer, "dropped");
  while (list_blobs().size() == blob_count) time.run_for(1s);
  bucket.remove_fault(stall);
  time.run(report.wait());
  ASSERT_TRUE(report.get_value()) << format_as(report.get_value().error());
  EXPECT_EQ(report.get_value()->ref_count, 2);
  EXPECT_THAT(report.get_value()->problems, IsEmpty());
}

TEST_F(OperatorTest, UsageSeparatesSharedExclusiveAndUnreferencedBytes) {
  const auto get_stored_bytes = [&] {
    time.run_for(2s);
    std::uint64_t byte_count = 0;
    for (const std::string& key : list_blobs())
      byte_count += bucket.find_body(key).value_or({}).size();
    return byte_count;
  };
  insert(*writer, "shared", 1);
  ASSERT_TRUE(commit(*other, {RelinkOperation{"writer", "t", "shared"}}));
  const std::uint64_t shared_bytes = get_stored_bytes();
  ASSERT_TRUE(insert_part(*writer, "u", "own", make_files(2)));
  const std::uint64_t own_bytes = get_stored_bytes() - shared_bytes;
  insert(*writer, "dropped", 3);
  drop(*writer, "dropped");
  ASSERT_TRUE(time.run(other->member->create_snapshot("s", "t", "")));
  const std::uint64_t stored_bytes = get_stored_bytes();

  const PoolUsage pool = time.run(collector->measure_usage({})).value();
  const auto has_usage = [](std::uint64_t part_count, std::uint64_t physical,
                            std::uint64_t reclaimable) {
    return ::testing::FieldsAre(part_count, part_count * (384 * kKiB + 1), physical, reclaimable);
  };
  using ::testing::FieldsAre;
  EXPECT_THAT(pool.usage, has_usage(4, stored_bytes, stored_bytes - shared_bytes - own_bytes));
  EXPECT_THAT(
      pool.members,
      ElementsAre(FieldsAre("other", has_usage(2, shared_bytes, 0),
                            ElementsAre(FieldsAre("t", "s", has_usage(1, shared_bytes, 0)),
                                        FieldsAre("t", "", has_usage(1, shared_bytes, 0))),
                            std::nullopt, 0),
                  FieldsAre("writer", has_usage(2, shared_bytes + own_bytes, own_bytes),
                            ElementsAre(FieldsAre("t", "", has_usage(1, shared_bytes, 0)),
                                        FieldsAre("u", "", has_usage(1, own_bytes, own_bytes))),
                            std::nullopt, 0)));
}

TEST_F(OperatorTest, UsageAndMemberListReportWhatStoppedMembersRetain) {
  const std::array readers{&start_live_member("reader-1", {{"writer"}}),
                           &start_live_member("reader-2", {{"writer"}})};
  insert(*writer, "kept", 1);
  insert(*writer, "dropped", 2);
  time.run_for(3s);
  for (Process* reader : readers) reader->kill();
  const TimePoint stop_time = time.get_time();
  drop(*writer, "dropped");
  time.run_for(10min);
  collect_repeatedly(2);

  const TimePoint lease_end = stop_time + 5s;
  const MemberInfo reader = time.run(collector->list_members()).value().back();
  EXPECT_NEAR(to_seconds(reader.stopped_duration.value_or(0s)),
              to_seconds(time.get_time() - lease_end), 3);
  EXPECT_EQ(reader.retained_part_count, 1);
  EXPECT_EQ(reader.retained_logical_bytes, (384 * kKiB) + 1);
  const PoolUsage pool = time.run(collector->measure_usage({})).value();
  EXPECT_NEAR(pool.retained_bytes, reader.retained_logical_bytes, 2 * kKiB);
  for (const MemberUsage& member : pool.members) {
    EXPECT_EQ(member.retained_bytes, member.name.starts_with("reader") ? pool.retained_bytes : 0);
  }
}

TEST_F(OperatorTest, FencesKeepTheTimeAtWhichALeaseEnded) {
  start_live_member("killed").kill();
  ASSERT_TRUE(time.run(start_live_member("released").member->release(5s)));
  std::map<std::string, TimePoint> lease_ends;
  for (int step = 0; step < 30; ++step) {
    time.run_for(1s);
    const std::vector<MemberInfo> members = time.run(collector->list_members()).value();
    for (const MemberInfo& member : members) {
      if (!member.stopped_duration) continue;
      const TimePoint lease_end = time.get_time() - *member.stopped_duration;
      const TimePoint first_lease_end = lease_ends.emplace(member.name, lease_end).first->second;
      // The store's Date has whole seconds.
      ASSERT_NEAR(to_seconds(lease_end - first_lease_end), 0, 1) << member.name;
    }
    if (lease_ends.size() == 2) collect_repeatedly(1);
  }
  EXPECT_EQ(lease_ends.size(), 2);
}

TEST_F(OperatorTest, StatusIsIdleOnlyAfterASuccessfulRound) {
  EXPECT_EQ(get_collector_status().progress.phase, "waiting for a leader");
  collect_repeatedly(1);
  EXPECT_EQ(get_collector_status().progress.phase, "idle");
  other->kill();
  replace_object("heads/" + get_namespace_id("other"));
  ASSERT_FALSE(collect());
  EXPECT_EQ(get_collector_status().progress.phase, "the last round failed");
}

TEST_F(OperatorTest, LongerGraceWindowAppliesAtOnceAndAShorterOneAfterThePrevious) {
  start_process({.name = "leader"});
  EXPECT_TRUE(has_error(time.run(collector->configure_collector({.grace_window = 0s})),
                        ErrorCode::invalid_argument));
  insert(*writer, "p", 1);
  configure({.grace_window = 10min});
  time.run_for(9min);
  drop(*writer, "p");
  configure({.grace_window = kGrace});
  time.run_for(10min);
  EXPECT_THAT(list_blobs(), Not(IsEmpty()));
  time.run_for(30s);
  EXPECT_THAT(list_blobs(), IsEmpty());
  EXPECT_EQ(get_collector_status().grace_window, kGrace);
}

TEST_F(OperatorTest, DropRefusesLiveMemberAndFreesOnlyWhatNoReplicaHas) {
  insert(*writer, "replicated", 1);
  insert(*writer, "own", 2);
  ASSERT_TRUE(commit(*other, {RelinkOperation{"writer", "t", "replicated"}}));
  collect_repeatedly(1);
  EXPECT_TRUE(has_error(time.run(collector->drop_member("writer", false)), ErrorCode::conflict));
  EXPECT_TRUE(has_error(time.run(collector->drop_member("nobody", false)), ErrorCode::not_found));
  writer->kill();
  time.run_for(6s);
  MemberDropOptions options{.names = {"writer"}, .discards_tables = true, .is_dry_run = true};
  EXPECT_EQ(time.run(collector->drop_members(options)).value().part_count, 2);
  options.is_dry_run = false;
  EXPECT_EQ(time.run(collector->list_members()).value().front().state, "expired");
  EXPECT_EQ(time.run(collector->drop_members(options)).value().part_count, 2);

  EXPECT_EQ(collect_repeatedly(kCollectionsUntilDeletion - 1), 0);
  EXPECT_GT(collect_repeatedly(2), 0);
  EXPECT_EQ(time.run(collector->list_members()).value().size(), 1);
  EXPECT_THAT(check_pool().problems, IsEmpty());
  EXPECT_THAT(list_part_names(start_live_member("writer"), "t"), IsEmpty());
  drop(*other, "replicated");
  expect_nothing_remains();
}

TEST_F(OperatorTest, InspectDecodesEveryObjectAndHidesTheSecret) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) insert(*writer, std::to_string(seed), seed);
  collect_repeatedly(1);
  std::string output;
  for (const std::string& key : bucket.list_keys()) {
    const Result<std::string> text = time.run(collector->inspect_object("pool/" + key));
    ASSERT_TRUE(text) << key << ": " << format_as(text.error());
    output += *text;
  }
  for (const char* expected :
       {R"("type":"Head")", R"("path":"a.bin")", R"("part":"19")", "(hidden)"}) {
    EXPECT_THAT(output, HasSubstr(expected));
  }
  const std::string secret = start_collector("viewer").pool->get_config().peer_secret;
  EXPECT_FALSE(output.contains(secret));
  EXPECT_TRUE(has_error(time.run(collector->inspect_object("heads/0")), ErrorCode::not_found));
  EXPECT_TRUE(has_error(time.run(collector->inspect_object("../x")), ErrorCode::invalid_argument));
}

}  // namespace
}  // namespace blobpool
