#include "member_test_support.h"

namespace blobpool {
namespace {

struct ReplicationTest : ::testing::Test {
  void insert_part(const MemberFixture::Process& process, const std::string& part,
                   const std::string& table = "t") {
    ASSERT_TRUE(fixture.insert_part(process, table, part, make_files(part)));
  }
  void wait_for_convergence() { fixture.time.run_for(6s); }

  MemberFixture fixture{{.gc_grace = 1s}};
};

TEST_F(ReplicationTest, FollowerReadsAtPositionAndUploadsNoBlob) {
  const auto& follower = fixture.start_live_member("follower", {{"writer", "t*"}});
  const auto& writer = fixture.start_live_member("writer");
  insert_part(writer, "q", "unfollowed");
  const std::string position = fixture.insert_part(writer, "t", "p", make_files("a"))->position;
  EXPECT_EQ(fixture.time.run(testing::read_part(*follower.member, "t", "p", {position})),
            make_files("a"));
  wait_for_convergence();
  EXPECT_EQ(fixture.get_status(follower).table_count, 1);
  EXPECT_EQ(fixture.bucket.get_report("blobs/").by_access_key["follower"].bytes_received, 0);
}

TEST_F(ReplicationTest, IndirectFollowerReadsAtPositionOfInsert) {
  const auto& writer = fixture.start_live_member("writer");
  fixture.start_live_member("relay", {{"writer"}});
  const auto& sink = fixture.start_live_member("sink", {{"relay"}});
  const std::string position = fixture.insert_part(writer, "t", "p", make_files("a"))->position;
  EXPECT_EQ(fixture.time.run(testing::read_part(*sink.member, "t", "p", {position})),
            make_files("a"));
}

TEST_F(ReplicationTest, RestartedFollowerHasWhatItShowed) {
  auto& writer = fixture.start_live_member("writer");
  auto& follower = fixture.start_live_member("follower", {{"writer"}}, "disk");
  const Sequence initial_sequence = read_member_head(fixture, "follower").head.get_sequence();
  insert_part(writer, "p");
  fixture.time.run_for(10ms);
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("p"));
  follower.kill();
  writer.kill();
  ASSERT_EQ(read_member_head(fixture, "follower").head.get_sequence(), initial_sequence);
  const auto& restarted = fixture.start_live_member("follower", {{"writer"}}, "disk");
  EXPECT_EQ(fixture.read_part(restarted, "t", "p"), make_files("p"));
}

TEST_F(ReplicationTest, UnreachableSourceIsFollowedThroughTheBucket) {
  auto& writer = fixture.start_live_member("writer");
  writer.is_unreachable = true;
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  insert_part(writer, "p");
  wait_for_convergence();
  EXPECT_EQ(fixture.read_part(follower, "t", "p"), make_files("p"));
}

TEST_F(ReplicationTest, MutualFollowersConvergeAndStopWriting) {
  const auto& first = fixture.start_live_member("first", {{"second"}});
  const auto& second = fixture.start_live_member("second", {{"first"}});
  insert_part(first, "a");
  insert_part(second, "b");
  wait_for_convergence();
  ASSERT_TRUE(fixture.commit(
      second,
      {DropOperation{"t", "b"}, InsertOperation{"t", "ab", stage_content(fixture, second, "ab")}}));
  ASSERT_TRUE(fixture.commit(first, {DropOperation{"t", "a"}}));
  wait_for_convergence();
  EXPECT_THAT(fixture.list_part_names(first, "t"), ElementsAre("ab"));
  EXPECT_THAT(fixture.list_part_names(second, "t"), ElementsAre("ab"));
  const Sequence sequence = read_member_head(fixture, "first").head.get_sequence();
  wait_for_convergence();
  EXPECT_EQ(read_member_head(fixture, "first").head.get_sequence(), sequence);
}

TEST_F(ReplicationTest, DiamondDoesNotResurrectDroppedPart) {
  const auto& origin = fixture.start_live_member("origin");
  fixture.start_live_member("relay", {{"origin"}});
  const auto& sink = fixture.start_live_member("sink", {{"origin"}, {"relay"}});
  insert_part(origin, "p");
  ASSERT_TRUE(fixture.commit(origin, {DropOperation{"t", "p"}}));
  for (int step = 0; step < 300; ++step) {
    fixture.time.run_for(10ms);
    ASSERT_THAT(fixture.list_part_names(sink, "t"), IsEmpty());
  }
}

TEST_F(ReplicationTest, InsertOfReplicatedContentOutlivesTheSourcesDrop) {
  const auto& source = fixture.start_live_member("source");
  const auto& follower = fixture.start_live_member("follower", {{"source"}});
  insert_part(source, "p");
  wait_for_convergence();
  insert_part(follower, "p");
  ASSERT_TRUE(fixture.commit(source, {DropOperation{"t", "p"}}));
  wait_for_convergence();
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("p"));
}

TEST_F(ReplicationTest, FollowerBehindTheTrimmedLogResynchronizes) {
  const auto& writer = fixture.start_live_member("writer");
  auto& follower = fixture.start_live_member("follower", {{"writer"}});
  insert_part(writer, "dropped");
  insert_part(writer, "kept");
  wait_for_convergence();
  follower.kill();
  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"t", "dropped"}}));
  insert_part(writer, "added");
  collect_garbage(fixture, writer, 8);
  ASSERT_FALSE(read_member_head(fixture, "writer").head.has_log_after(2));

  const auto& restarted = fixture.start_live_member("follower", {{"writer"}});
  EXPECT_THAT(fixture.list_part_names(restarted, "t"), ElementsAre("added", "kept"));
  EXPECT_EQ(fixture.read_part(restarted, "t", "added"), make_files("added"));
  EXPECT_EQ(fixture.get_status(restarted).statistics.replication.resynchronization_count, 1);
}

TEST_F(ReplicationTest, LargeDifferenceIsAppliedInWholeTables) {
  constexpr std::size_t kPartCount = 51'000;
  fixture.tuning.log_limits.min_shared_ref_count = 4 * kPartCount;
  const auto& writer = fixture.start_live_member("writer");
  const auto& follower = fixture.start_live_member("follower", {{"writer", "a"}});
  const auto staged = stage_content(fixture, writer, "content");
  insert_part(writer, "p", "a");
  for (const std::string table : {"b", "c", "d"}) {
    std::vector<Operation> inserts;
    for (std::size_t index = 0; index < kPartCount; ++index) {
      inserts.emplace_back(InsertOperation{table, std::to_string(index), staged});
    }
    ASSERT_TRUE(fixture.commit(writer, std::move(inserts)));
  }
  wait_for_convergence();
  ASSERT_TRUE(fixture.time.run(follower.member->set_follow_rules({{"writer"}})));
  std::set<std::uint64_t> part_counts;
  for (int step = 0; step < 500; ++step) {
    part_counts.insert(fixture.get_status(follower).part_count - 1);
    fixture.time.run_for(10ms);
  }
  EXPECT_THAT(part_counts, ElementsAre(0, 2 * kPartCount, 3 * kPartCount));
}

TEST_F(ReplicationTest, ChangedRulesRelinkEarlierPartsAndKeepUnfollowedOnes) {
  const auto& writer = fixture.start_live_member("writer");
  const auto& follower = fixture.start_live_member("follower", {{"writer", "a"}});
  insert_part(writer, "p", "a");
  insert_part(writer, "p", "b");
  wait_for_convergence();
  ASSERT_TRUE(fixture.time.run(follower.member->set_follow_rules({{"writer", "b"}})));
  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"a", "p"}}));
  wait_for_convergence();
  EXPECT_THAT(fixture.list_part_names(follower, "a"), ElementsAre("p"));
  EXPECT_THAT(fixture.list_part_names(follower, "b"), ElementsAre("p"));
}

TEST_F(ReplicationTest, ReadWithPositionWaitsForANewlyFollowedTable) {
  const auto& writer = fixture.start_live_member("writer");
  const auto& follower = fixture.start_live_member("follower", {{"writer", "a"}});
  const auto staged = stage_content(fixture, writer, "content");
  const auto result = fixture.commit(
      writer, {InsertOperation{"a", "p", staged}, InsertOperation{"b", "p", staged}});
  ASSERT_TRUE(result);
  wait_for_convergence();
  const auto parts = fixture.time.run([&]() -> Task<Result<std::vector<PartInfo>>> {
    std::vector<FollowRule> rules{{"writer"}};
    CO_RETURN_IF_ERROR(co_await follower.member->set_follow_rules(std::move(rules)));
    co_return co_await follower.member->list_parts("b", {.min_position = result->position});
  }());
  ASSERT_TRUE(parts);
  EXPECT_EQ(parts->size(), 1);
}

TEST_F(ReplicationTest, ExplicitRelinkNeedsNoLiveSource) {
  auto& source = fixture.start_live_member("source");
  const auto& replica = fixture.start_live_member("replica");
  for (const std::string part : {"a", "b", "c"}) insert_part(source, part);
  const auto relink = [&](const std::string& member, const std::string& part) {
    return fixture.commit(replica, {RelinkOperation{member, "t", part}});
  };
  EXPECT_TRUE(relink("source", "a"));
  EXPECT_TRUE(relink("source", "b"));
  EXPECT_TRUE(has_error(relink("source", "absent"), ErrorCode::not_found));
  EXPECT_TRUE(has_error(relink("unknown", "a"), ErrorCode::not_found));
  source.kill();
  EXPECT_TRUE(relink("source", "c"));
  EXPECT_EQ(fixture.read_part(replica, "t", "c"), make_files("c"));
}

}  // namespace
}  // namespace blobpool
