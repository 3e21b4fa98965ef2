// Retries, at the new writer, of requests that the old writer has committed.

#include "member_test_support.h"

namespace blobpool {
namespace {

using Process = MemberFixture::Process;

struct InheritedKeyTest : ::testing::Test {
  /// Inserts t/a with an idempotency key, and merges it into t/merged.
  void SetUp() override {
    ASSERT_TRUE(insert_part(old_writer, "a"));
    ASSERT_TRUE(fixture.commit(old_writer, {RenameOperation{"t", "a", "t", "merged"}}));
  }

  Result<CommitResult> insert_part(const Process& process, const std::string& part) {
    return fixture.commit(
        process, {InsertOperation{"t", part, stage_content(fixture, process, part)}}, "key");
  }
  void promote_member(const Process& process, const std::string& from) {
    ASSERT_TRUE(fixture.time.run(process.member->promote(from, "*")));
  }
  void expect_retry_without_effect(const Process& process) {
    EXPECT_TRUE(fixture.time.run(process.member->find_commit("key")));
    EXPECT_TRUE(insert_part(process, "a"));
    EXPECT_THAT(fixture.list_part_names(process, "t"), ElementsAre("merged"));
  }

  MemberFixture fixture{{.gc_grace = 1s}};
  Process& old_writer = fixture.start_live_member("old");
  Process& new_writer = fixture.start_live_member("new", {{"old"}}, "disk");
};

TEST_F(InheritedKeyTest, RetryDoesNotResurrectAMergedPart) {
  promote_member(new_writer, "old");
  expect_retry_without_effect(new_writer);
}

TEST_F(InheritedKeyTest, KeyOfADeadWriterSurvivesItsDropAndARestart) {
  old_writer.kill();
  fixture.time.run_for(2 * kInheritedKeyWindow);
  promote_member(new_writer, "old");
  drop_member(fixture, new_writer, "old");
  collect_garbage(fixture, new_writer, 8);
  new_writer.kill();
  expect_retry_without_effect(fixture.start_live_member("new", {{"old"}}, "disk"));
}

TEST_F(InheritedKeyTest, KeyPassesThroughAChainOfPromotions) {
  promote_member(new_writer, "old");
  const Process& third = fixture.start_live_member("third");
  promote_member(third, "new");
  expect_retry_without_effect(third);
}

TEST_F(InheritedKeyTest, KeysOfABurstTakeSeveralTransactions) {
  constexpr std::size_t kKeyCount = 110'000;
  const auto commit_key = [&](std::size_t index) -> Task<Status> {
    CO_RETURN_IF_ERROR(
        co_await old_writer.member->commit({.idempotency_key = std::to_string(index)}));
    co_return Status();
  };
  ASSERT_TRUE(fixture.time.run(run_in_parallel(fixture.runtime, kKeyCount, 4000, commit_key)));
  fixture.time.run_for(30s);
  ASSERT_FALSE(read_member_head(fixture, "old").head.checkpoint.idempotency_shards.empty());
  promote_member(new_writer, "old");
  expect_retry_without_effect(new_writer);
  EXPECT_TRUE(fixture.time.run(new_writer.member->find_commit(std::to_string(kKeyCount - 1))));
}

TEST_F(InheritedKeyTest, InheritedKeyRefusesOtherCommitsButSuppressesNoSnapshot) {
  ASSERT_TRUE(fixture.time.run(old_writer.member->create_snapshot("saved", "t", "snapshot key")));
  promote_member(new_writer, "old");
  EXPECT_TRUE(has_error(insert_part(new_writer, "b"), ErrorCode::conflict));
  EXPECT_THAT(fixture.list_part_names(new_writer, "t"), ElementsAre("merged"));
  ASSERT_TRUE(fixture.time.run(new_writer.member->create_snapshot("saved", "t", "snapshot key")));
  EXPECT_EQ(fixture.time.run(new_writer.member->list_snapshots()).value().size(), 1);
}

TEST_F(InheritedKeyTest, LostLogOfTheOldWriterDoesNotBlockThePromotion) {
  for (int index = 0; index < 2000; ++index) {
    ASSERT_TRUE(fixture.commit(old_writer, {}, std::to_string(index)));
  }
  const NamespaceId id = read_member_head(fixture, "old").head.namespace_id;
  const std::vector<std::string> keys = fixture.bucket.list_keys(fmt::format("logs/{}", id));
  ASSERT_FALSE(keys.empty());
  for (const std::string& key : keys) fixture.bucket.delete_key(key);
  promote_member(new_writer, "old");
  EXPECT_TRUE(insert_part(new_writer, "b"));
}

}  // namespace
}  // namespace blobpool
