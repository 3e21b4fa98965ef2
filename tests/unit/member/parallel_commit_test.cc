#include "member_test_support.h"

namespace blobpool {
namespace {

struct ParallelCommitTest : ::testing::Test {
  /// Returns when the head has the part's batch, while the PUT of its pack is subject to `fault`.
  Future<Result<CommitResult>> begin_insert(emulator::FaultRule fault) {
    fault.key_prefix = "blobs/";
    fault.operations = {FaultOperation::put};
    fixture.bucket.add_fault(fault);
    staged = stage_files(files);
    const auto result = begin_commit();
    EXPECT_EQ(read_member_head(fixture, "writer").head.required_blobs.size(), 1);
    return result;
  }

  std::shared_ptr<const StagedPart> stage_files(const Files& part_files) {
    return fixture.time.run(testing::stage_part(*writer.member, part_files)).value();
  }

  Future<Result<CommitResult>> spawn_commit(const std::string& part) {
    const Future<Result<CommitResult>> result(fixture.runtime);
    fixture.runtime.spawn([this, part, result]() -> Task<> {
      CommitRequest request;
      request.operations.emplace_back(InsertOperation{"t", part, staged});
      result.set_value(co_await writer.member->commit(std::move(request)));
    });
    return result;
  }

  Future<Result<CommitResult>> begin_commit(const std::string& part = "large") {
    const auto result = spawn_commit(part);
    fixture.time.run_for(200ms);
    EXPECT_FALSE(result.is_ready());
    return result;
  }

  void stall_uploads() {
    fixture.bucket.add_fault({.kind = FaultKind::stall, .key_prefix = "blobs/", .delay = 5s});
  }

  /// Inserts `files`, and checks that no head names the part before its pack is stored.
  void expect_commit_after_upload() {
    staged = stage_files(files);
    const auto result = begin_commit();
    EXPECT_THAT(read_member_head(fixture, "writer").head.required_blobs, IsEmpty());
    fixture.time.run(result.wait());
    EXPECT_TRUE(result.get_value());
    EXPECT_FALSE(read_member_head(fixture, "writer").head.verdict.has_value());
  }

  VerdictKind read_verdict() {
    return read_member_head(fixture, "writer").head.verdict.value().kind;
  }

  MemberFixture fixture;
  MemberFixture::Process& writer = fixture.start_live_member("writer", {}, "disk");
  MemberFixture::Process& follower = fixture.start_live_member("follower", {{"writer"}});
  Files files = make_files(std::string(kMiB, 'x'));
  std::shared_ptr<const StagedPart> staged;
};

TEST_F(ParallelCommitTest, BatchIsRetractedIfItsBlobIsLateOnlyByTheStoresClock) {
  const auto result = begin_insert({.kind = FaultKind::stall, .delay = 400ms});
  // As if the writer's machine were suspended.
  fixture.time.shift_wall_time(3s);
  fixture.time.run(result.wait());
  EXPECT_TRUE(result.get_value());
  EXPECT_EQ(read_verdict(), VerdictKind::incomplete);
}

TEST_F(ParallelCommitTest, CommitFollowsItsUploadWhileAnotherUploadIsOverdue) {
  stall_uploads();
  const auto other_part = stage_files(make_files(std::string(kMiB, 'y')));
  fixture.time.run_for(500ms);
  expect_commit_after_upload();
}

TEST_F(ParallelCommitTest, CommitFollowsItsUploadWhileOtherWritesHaveABacklog) {
  stall_uploads();
  Files other_files;
  for (const char name : std::string_view("abcdefghi")) {
    other_files.emplace(std::string(1, name), std::string(4 * kMiB, name));
  }
  const auto other_part = stage_files(other_files);
  expect_commit_after_upload();
}

TEST_F(ParallelCommitTest, CommitThatQueuedBehindARetractedBatchFollowsItsUpload) {
  const auto first_result = begin_insert({.kind = FaultKind::stall, .delay = 5s});
  staged = stage_files(make_files(std::string(kMiB, 'y')));
  const auto second_result = begin_commit("second");
  const auto write_count = fixture.get_status(writer).statistics.refs.head_write_count;
  fixture.time.run_for(2s);
  EXPECT_EQ(read_verdict(), VerdictKind::incomplete);
  EXPECT_EQ(fixture.get_status(writer).statistics.refs.head_write_count, write_count);
  fixture.time.run_for(8s);
  EXPECT_TRUE(first_result.get_value());
  EXPECT_TRUE(second_result.get_value());
}

TEST_F(ParallelCommitTest, OnlyALoneSmallUploadIsStagedBeforeItsExpectedTransferTime) {
  stall_uploads();
  const auto measure_staging = [&](char content) {
    const TimePoint start_time = fixture.runtime.get_time();
    staged = stage_files(make_files(std::string(3 * kMiB, content)));
    return fixture.runtime.get_time() - start_time;
  };
  EXPECT_LT(measure_staging('y'), 10ms);
  EXPECT_GT(measure_staging('z'), 30ms);
}

TEST_F(ParallelCommitTest, PartIsStagedOnlyAfterItsUploadWhileTheStoreThrottles) {
  fixture.bucket.add_fault({.kind = FaultKind::throttle, .duration = 3s, .key_prefix = "blobs/"});
  const TimePoint fault_end_time = fixture.runtime.get_time() + 3s;
  const auto first_part = stage_files(make_files(std::string(kMiB, 'y')));
  fixture.time.run_for(500ms);
  staged = stage_files(files);
  EXPECT_GE(fixture.runtime.get_time(), fault_end_time);
}

TEST_F(ParallelCommitTest, HeadListsAPackOfSeveralCommitsOnce) {
  stall_uploads();
  staged = stage_files(files);
  spawn_commit("first");
  begin_commit("second");
  const Head head = read_member_head(fixture, "writer").head;
  EXPECT_EQ(head.required_blobs.size(), 1);
}

TEST_F(ParallelCommitTest, CommitRunsBesideItsUploadAndASmallOneOfAnotherWrite) {
  stall_uploads();
  const auto other_part = stage_files(make_files(std::string(kMiB, 'y')));
  begin_insert({.kind = FaultKind::stall, .delay = 300ms});
}

TEST_F(ParallelCommitTest, PartIsInvisibleUntilItsPackIsStoredAndNeedsNoSecondHeadWrite) {
  const auto result = begin_insert({.kind = FaultKind::stall, .delay = 300ms});
  const auto write_count = fixture.get_status(writer).statistics.refs.head_write_count;
  EXPECT_THAT(fixture.list_part_names(writer, "t"), IsEmpty());
  EXPECT_THAT(fixture.list_part_names(follower, "t"), IsEmpty());
  fixture.time.run(result.wait());
  ASSERT_TRUE(result.get_value());
  EXPECT_EQ(fixture.get_status(writer).statistics.refs.head_write_count, write_count);

  writer.kill();
  follower.kill();
  EXPECT_EQ(fixture.read_part(fixture.start_live_member("writer", {}, "disk"), "t", "large"),
            files);
  EXPECT_EQ(read_verdict(), VerdictKind::kept);
}

TEST_F(ParallelCommitTest, BatchOfDeadHolderIsVoidIfItsPackIsMissing) {
  begin_insert({.kind = FaultKind::throttle});
  writer.kill();
  Maintenance* maintenance = fixture.time.run(follower.member->get_maintenance()).value();
  EXPECT_THAT(fixture.time.run(maintenance->check_pool({})).value().problems, IsEmpty());
  fixture.time.run_for(30s);
  EXPECT_EQ(read_verdict(), VerdictKind::incomplete);
  EXPECT_THAT(fixture.list_part_names(follower, "t"), IsEmpty());
  EXPECT_THAT(fixture.list_part_names(fixture.start_live_member("writer"), "t"), IsEmpty());
}

TEST_F(ParallelCommitTest, SlowPackIsRetractedAndCommittedLaterWithoutBlockingOtherWrites) {
  ASSERT_TRUE(fixture.insert_part(writer, "t", "small", make_files("a")));
  const auto result = begin_insert({.kind = FaultKind::stall, .delay = 5s});
  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"t", "small"}}));
  EXPECT_EQ(read_verdict(), VerdictKind::incomplete);
  EXPECT_FALSE(result.is_ready());
  fixture.time.run_for(8s);
  ASSERT_TRUE(result.get_value());
  EXPECT_EQ(fixture.read_part(follower, "t", "large"), files);
  EXPECT_EQ(fixture.get_status(writer).lease_lapse_count, 0);
}

TEST_F(ParallelCommitTest, BatchThatAReaderHasConfirmedIsNotRetracted) {
  writer.is_unreachable = true;
  fixture.bucket.add_fault({.kind = FaultKind::stall_reply,
                            .duration = 8s,
                            .access_key = "writer",
                            .key_prefix = "heads/",
                            .delay = 30s});
  const auto result = begin_insert({.kind = FaultKind::stall_reply, .delay = 30s});
  fixture.time.run_for(7500ms);
  ASSERT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("large"));
  fixture.time.run_for(10s);
  EXPECT_FALSE(read_member_head(fixture, "writer").head.verdict.has_value());
  EXPECT_THAT(fixture.list_part_names(writer, "t"), ElementsAre("large"));
}

TEST_F(ParallelCommitTest, PartThatReusesAStagedPartWaitsForItsUpload) {
  stall_uploads();
  staged = stage_files(files);
  const auto part_writer = fixture.time.run(writer.member->begin_part()).value();
  ASSERT_TRUE(fixture.time.run(part_writer->begin_file("joined")));
  ASSERT_TRUE(fixture.time.run(part_writer->append_staged_part(std::exchange(staged, nullptr))));
  staged = fixture.time.run(part_writer->finish()).value();
  ASSERT_TRUE(fixture.commit(writer, {InsertOperation{"t", "joined", staged}}));
  EXPECT_GE(fixture.bucket.get_objects().get_usage().stored_bytes, kMiB);
}

TEST_F(ParallelCommitTest, StagedPartCanBeCommittedAgainAfterItsUploadHasTimedOut) {
  const auto result = begin_insert({.kind = FaultKind::throttle, .duration = 30s});
  fixture.time.run_for(30s);
  EXPECT_TRUE(has_error(result.get_value(), ErrorCode::storage_unavailable));
  EXPECT_THAT(fixture.list_part_names(writer, "t"), IsEmpty());
  ASSERT_TRUE(fixture.commit(writer, {InsertOperation{"t", "large", staged}}));
  fixture.time.run_for(1s);
  EXPECT_EQ(fixture.read_part(follower, "t", "large"), files);
}

}  // namespace
}  // namespace blobpool
