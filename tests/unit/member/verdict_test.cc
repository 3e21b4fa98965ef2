#include "member_test_support.h"

namespace blobpool {
namespace {

enum class BatchWrite : std::uint8_t { prepare, commit };

struct VerdictFixture {
  explicit VerdictFixture(emulator::BucketOptions options = {}, const PoolSettings& settings = {})
      : fixture(settings, 1, {.bucket = options}) {}

  /// Commits part "late". The store applies the `late_write` of its batch after `delay`. Until the
  /// returned fault is removed, it refuses all further head writes of the writer.
  emulator::FaultId send_late_write(Duration delay, BatchWrite late_write = BatchWrite::prepare) {
    // The next conditional write is then that of a batch.
    EXPECT_TRUE(fixture.time.run(writer->member->claim_tables({{"t"}})));
    const auto staged = stage_content(fixture, *writer, "late");
    emulator::FaultRule rule{.kind = FaultKind::stall,
                             .max_count = 1,
                             .access_key = "writer",
                             .operations = {FaultOperation::conditional_put},
                             .delay = delay};
    rule.skip_count = std::to_underlying(late_write);
    fixture.bucket.add_fault(rule);
    rule.kind = FaultKind::throttle;
    rule.skip_count += std::exchange(rule.max_count, std::nullopt).value();
    const emulator::FaultId fault = fixture.bucket.add_fault(rule);
    // A hedge would count as the next write.
    CommitRequest request{.is_hedged = false};
    request.operations.emplace_back(InsertOperation{"t", "late", staged});
    EXPECT_TRUE(has_error(fixture.time.run(writer->member->commit(std::move(request))),
                          ErrorCode::outcome_unknown));
    return fault;
  }

  void copy_head_in_place() {
    const std::string key = make_head_key(read_writer_head().head.namespace_id);
    fixture.bucket.put_body(key, fixture.bucket.find_body(key).value());
  }

  /// Also makes the head one that an earlier release wrote, whose stamp is evidence.
  void restamp_as_earlier_release() {
    const std::string key = make_head_key(read_writer_head().head.namespace_id);
    Head head = decode_head(fixture.bucket.find_body(key).value()).value();
    head.has_unreliable_stamps = false;
    head.witnesses.clear();
    fixture.bucket.put_body(key, encode_head(head));
  }

  void restart_writer() { writer = &fixture.start_live_member("writer", {}, "disk"); }
  MemberFixture::Process& start_follower() {
    return fixture.start_live_member("follower", {{"writer"}}, "follower disk");
  }
  /// The writer cannot call this follower, so it has no witness and prepares each batch.
  MemberFixture::Process& start_unreachable_follower() {
    MemberFixture::Process& follower = start_follower();
    follower.is_unreachable = true;
    fixture.time.run_for(2s);
    return follower;
  }
  emulator::FaultId refuse_fences() {
    return fixture.bucket.add_fault(
        {.kind = FaultKind::throttle,
         .access_key = "follower",
         .key_prefix = make_head_key(read_writer_head().head.namespace_id),
         .operations = {FaultOperation::put}});
  }

  EffectiveHead read_writer_head() { return read_member_head(fixture, "writer"); }
  std::optional<VerdictKind> read_verdict() {
    return read_writer_head().head.verdict.transform([](Verdict verdict) { return verdict.kind; });
  }

  MemberFixture fixture;
  MemberFixture::Process* writer = &fixture.start_live_member("writer", {}, "disk");
};

TEST(DelayedMountTest, MountDoesNotReplaceTheRetiredHead) {
  MemberFixture fixture;
  const auto& other = fixture.start_live_member("other");
  ASSERT_TRUE(fixture.time.run(fixture.start_live_member("writer").member->release(5s)));
  fixture.bucket.add_fault({.kind = FaultKind::stall,
                            .duration = 8s,
                            .access_key = "writer",
                            .key_prefix = "heads/",
                            .operations = {FaultOperation::put},
                            .delay = 8s});
  const auto& writer = fixture.start_process({.name = "writer", .is_gc_enabled = false});
  drop_member(fixture, other, "writer");
  EXPECT_FALSE(fixture.time.run(writer.member->wait_until_live(30s)));
  EXPECT_TRUE(fixture.get_status(writer).has_failed);
}

/// The parameter selects arrival stamps.
struct LateWriteVerdictTest : ::testing::TestWithParam<bool>, VerdictFixture {
  LateWriteVerdictTest() : VerdictFixture({.has_arrival_stamps = GetParam()}) {}
};
INSTANTIATE_TEST_SUITE_P(Stamps, LateWriteVerdictTest, ::testing::Bool());

TEST_P(LateWriteVerdictTest, HolderVoidsTheBatchAndNeverReusesItsSequence) {
  const auto fault = send_late_write(25s);
  fixture.time.run_for(17s);
  const Sequence void_sequence = read_writer_head().prepared.value().get_sequence();
  fixture.bucket.remove_fault(fault);
  ASSERT_TRUE(fixture.time.run(writer->member->wait_until_live(5s)));
  EXPECT_EQ(read_verdict(), VerdictKind::abandoned);
  EXPECT_GT(read_writer_head().head.get_next_sequence(), void_sequence);
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), IsEmpty());
  EXPECT_THAT(fixture.get_status(*writer).void_snapshots, IsEmpty());
}

TEST_P(LateWriteVerdictTest, FollowerAsksTheLapsedHolder) {
  const auto& follower = start_unreachable_follower();
  send_late_write(20500ms, BatchWrite::commit);
  fixture.time.run_for(20s);
  EXPECT_EQ(read_writer_head().head.state, HeadState::fenced);
  EXPECT_EQ(read_verdict(), VerdictKind::abandoned);
  EXPECT_THAT(fixture.list_part_names(follower, "t"), IsEmpty());
}

TEST_P(LateWriteVerdictTest, FenceByFollowerInvalidatesTheWriteOfADeadHolder) {
  const auto& follower = start_follower();
  const auto fault = send_late_write(26s);
  writer->kill();
  fixture.bucket.remove_fault(fault);
  fixture.time.run_for(60s);
  EXPECT_EQ(read_writer_head().head.epoch, 2);
  EXPECT_EQ(read_verdict(), std::nullopt);
  restart_writer();
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), IsEmpty());
  EXPECT_THAT(fixture.list_part_names(follower, "t"), IsEmpty());
}

TEST_P(LateWriteVerdictTest, BatchThatWasAbsentAfterItsDeadlineIsVoid) {
  const auto& follower = start_unreachable_follower();
  const auto fault = refuse_fences();
  send_late_write(35s);
  writer->kill();
  fixture.time.run_for(30s);
  fixture.bucket.remove_fault(fault);
  fixture.time.run_for(15s);
  EXPECT_EQ(read_verdict(), VerdictKind::abandoned);
  EXPECT_THAT(fixture.list_part_names(follower, "t"), IsEmpty());
}

TEST_P(LateWriteVerdictTest, BatchThatOnlyAnotherMemberFoundAbsentIsVoid) {
  const auto& follower = start_unreachable_follower();
  refuse_fences();
  const auto fault = send_late_write(35s);
  writer->kill();
  fixture.bucket.remove_fault(fault);
  fixture.time.run_for(30s);
  ASSERT_TRUE(read_writer_head().prepared);
  restart_writer();
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), IsEmpty());
  EXPECT_THAT(fixture.list_part_names(follower, "t"), IsEmpty());
}

TEST_P(LateWriteVerdictTest, LateBatchOfDeadHolderWithoutWitnessIsVoid) {
  const auto fault = send_late_write(25s);
  writer->kill();
  fixture.bucket.remove_fault(fault);
  fixture.time.run_for(30s);
  ASSERT_TRUE(read_writer_head().prepared);
  restart_writer();
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), IsEmpty());
  EXPECT_THAT(fixture.get_status(*writer).void_snapshots, IsEmpty());
}

TEST_P(LateWriteVerdictTest, HolderVoidsItsLateCommitWrite) {
  const auto fault = send_late_write(25s, BatchWrite::commit);
  fixture.time.run_for(17s);
  ASSERT_TRUE(read_writer_head().unconfirmed);
  fixture.bucket.remove_fault(fault);
  ASSERT_TRUE(fixture.time.run(writer->member->wait_until_live(5s)));
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), IsEmpty());
}

TEST_P(LateWriteVerdictTest, AcknowledgedBatchOfUnfollowedWriterSurvivesACopyInPlace) {
  ASSERT_TRUE(fixture.insert_part(*writer, "t", "first", make_files("a")));
  writer->kill();
  fixture.time.run_for(21s);
  copy_head_in_place();
  restart_writer();
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), ElementsAre("first"));
}

struct VerdictTest : ::testing::Test, VerdictFixture {};

TEST_F(VerdictTest, RestampedBatchIsKeptIfAStoppedFollowerHasCommittedIt) {
  auto& follower = start_follower();
  ASSERT_TRUE(fixture.insert_part(*writer, "t", "first", make_files("a")));
  fixture.time.run_for(200ms);
  writer->kill();
  fixture.time.run_for(1500ms);
  follower.kill();
  fixture.time.run_for(21s);
  restamp_as_earlier_release();
  ASSERT_TRUE(read_writer_head().unconfirmed.value().has_late_stamp);
  restart_writer();
  ASSERT_TRUE(fixture.insert_part(*writer, "t", "second", make_files("b")));
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), ElementsAre("first", "second"));
  EXPECT_THAT(fixture.list_part_names(start_follower(), "t"), ElementsAre("first", "second"));
}

TEST_F(VerdictTest, RestampedBatchIsKeptIfAFormerFollowerHasCommittedIt) {
  auto& follower = start_follower();
  refuse_fences();
  ASSERT_TRUE(fixture.insert_part(*writer, "t", "first", make_files("a")));
  fixture.time.run_for(200ms);
  writer->kill();
  ASSERT_TRUE(fixture.time.run(follower.member->set_follow_rules({})));
  fixture.time.run_for(10s);
  follower.kill();
  fixture.time.run_for(21s);
  restamp_as_earlier_release();
  ASSERT_TRUE(read_writer_head().unconfirmed.value().has_late_stamp);
  restart_writer();
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), ElementsAre("first"));
}

TEST_F(VerdictTest, RestampedBatchIsKeptIfAFollowerHasItOnlyInMemory) {
  start_follower();
  fixture.bucket.add_fault({.kind = FaultKind::throttle, .access_key = "follower"});
  ASSERT_TRUE(fixture.insert_part(*writer, "t", "first", make_files("a")));
  fixture.time.run_for(200ms);
  writer->kill();
  fixture.time.run_for(21s);
  restamp_as_earlier_release();
  ASSERT_TRUE(read_writer_head().unconfirmed.value().has_late_stamp);
  restart_writer();
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), ElementsAre("first"));
}

TEST_F(VerdictTest, RestampedBatchOfUnfollowedWriterCanBeRestoredBesideNewerParts) {
  ASSERT_TRUE(fixture.insert_part(*writer, "t", "input", make_files("a")));
  const auto fault =
      fixture.bucket.add_fault({.kind = FaultKind::throttle, .key_prefix = "blobs/"});
  ASSERT_TRUE(
      fixture.commit(*writer, {InsertOperation{"t", "merged", stage_content(fixture, *writer, "b")},
                               DropOperation{"t", "input"}}));
  writer->kill();
  fixture.time.run_for(21s);
  fixture.bucket.remove_fault(fault);
  restamp_as_earlier_release();
  restart_writer();
  EXPECT_EQ(read_verdict(), VerdictKind::late_stamp);
  ASSERT_TRUE(fixture.insert_part(*writer, "t", "newer", make_files("c")));
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), ElementsAre("input", "newer"));
  collect_garbage(fixture, *writer, 5);

  const std::set<std::string> snapshots = fixture.get_status(*writer).void_snapshots;
  ASSERT_EQ(snapshots.size(), 1);
  Maintenance* maintenance = fixture.time.run(writer->member->get_maintenance()).value();
  EXPECT_THAT(fixture.time.run(maintenance->check_pool({})).value().void_snapshots,
              ElementsAre("writer@" + *snapshots.begin()));
  ASSERT_TRUE(fixture.time.run(writer->member->restore_snapshot(*snapshots.begin(), {})));
  EXPECT_THAT(fixture.list_part_names(*writer, "t"), ElementsAre("merged", "newer"));
  EXPECT_EQ(fixture.read_part(*writer, "t", "merged"), make_files("b"));
}

TEST_F(VerdictTest, NewFollowerOfDeadHolderConfirmsTheLastBatchWithinTheLease) {
  ASSERT_TRUE(fixture.insert_part(*writer, "t", "first", make_files("a")));
  writer->kill();
  EXPECT_THAT(fixture.list_part_names(start_follower(), "t"), ElementsAre("first"));
  EXPECT_TRUE(read_writer_head().has_live_lease());
  EXPECT_FALSE(read_writer_head().unconfirmed);
}

/// The writer's next renewal is not due before a follower has started.
struct LongLeaseVerdictTest : ::testing::Test, VerdictFixture {
  LongLeaseVerdictTest() : VerdictFixture({}, {.lease_ttl = 40s}) {}
};

TEST_F(LongLeaseVerdictTest, HolderKeepsItsLeaseAfterAConfirmationByAFollower) {
  writer->is_unreachable = true;
  ASSERT_TRUE(fixture.insert_part(*writer, "t", "first", make_files("a")));
  const std::uint64_t write_id = read_writer_head().head.write_id;
  EXPECT_THAT(fixture.list_part_names(start_follower(), "t"), ElementsAre("first"));
  ASSERT_EQ(read_writer_head().head.write_id, write_id);
  ASSERT_FALSE(read_writer_head().unconfirmed);
  ASSERT_TRUE(fixture.insert_part(*writer, "t", "second", make_files("b")));
  EXPECT_EQ(fixture.get_status(*writer).lease_lapse_count, 0);
}

TEST_F(VerdictTest, NewFollowerOfDeadHolderConfirmsABatchWithASlowPrepareWrite) {
  const auto staged = stage_content(fixture, *writer, "a");
  fixture.bucket.add_fault({.kind = FaultKind::throttle, .duration = 5s, .key_prefix = "heads/"});
  ASSERT_TRUE(fixture.commit(*writer, {InsertOperation{"t", "first", staged}}));
  writer->kill();
  EXPECT_THAT(fixture.list_part_names(start_follower(), "t"), ElementsAre("first"));
  EXPECT_TRUE(read_writer_head().has_live_lease());
}

TEST_F(VerdictTest, CommitSucceedsIfEachHeadWriteTakesSixSeconds) {
  const auto staged = stage_content(fixture, *writer, "a");
  fixture.bucket.add_fault({.kind = FaultKind::stall, .key_prefix = "heads/", .delay = 6s});
  EXPECT_TRUE(fixture.commit(*writer, {InsertOperation{"t", "first", staged}}));
  EXPECT_EQ(fixture.get_status(*writer).lease_lapse_count, 0);
}

TEST(StampOffsetTest, StampsThatAreAheadOfDateVoidNothing) {
  VerdictFixture test({.stamp_offset = 30s});
  ASSERT_TRUE(test.fixture.insert_part(*test.writer, "t", "first", make_files("a")));
  test.writer->kill();
  test.fixture.time.run_for(60s);
  test.restart_writer();
  EXPECT_THAT(test.fixture.list_part_names(*test.writer, "t"), ElementsAre("first"));
}

TEST_F(VerdictTest, TakeoverByNewProcessWaitsOutTheSkew) {
  const WallTime lease_end = read_writer_head().head.lease_expires_at;
  writer->kill();
  fixture.time.run_for(20s);
  fixture.start_live_member("writer", {}, "other disk");
  EXPECT_GE(fixture.bucket.get_runtime().get_wall_time(), lease_end + 5s);
  EXPECT_LT(fixture.bucket.get_runtime().get_wall_time(), lease_end + 7s);
}

}  // namespace
}  // namespace blobpool
