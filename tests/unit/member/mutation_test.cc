#include "member_test_support.h"

namespace blobpool {
namespace {

struct MutationTest : ::testing::Test {
  void SetUp() override { ASSERT_TRUE(fixture.insert_part(process, "t", "p", {{"base", "0"}})); }

  /// Stages the operations that replace `table`/p by itself plus the file `path`.
  std::vector<Operation> stage_mutation(const std::string& path, const std::string& table = "t") {
    const auto writer = fixture.time.run(process.member->begin_part()).value();
    EXPECT_TRUE(fixture.time.run(writer->begin_file(path)));
    const Status status = fixture.time.run(writer->keep_files(table, "p", {}));
    EXPECT_TRUE(status || has_error(status, ErrorCode::not_found));
    return {DropOperation{table, "p"},
            InsertOperation{table, "p", fixture.time.run(writer->finish()).value()}};
  }

  MemberFixture fixture;
  MemberFixture::Process& process = fixture.start_live_member("writer");
};

TEST_F(MutationTest, SecondOfTwoConcurrentMutationsConflicts) {
  const auto first = stage_mutation("a");
  const auto second = stage_mutation("b");
  ASSERT_TRUE(fixture.commit(process, first));
  EXPECT_TRUE(has_error(fixture.commit(process, second), ErrorCode::conflict));
  EXPECT_EQ(fixture.read_part(process, "t", "p"), (Files{{"a", ""}, {"base", "0"}}));
}

TEST_F(MutationTest, MutationDoesNotRestoreADroppedBase) {
  const auto mutation = stage_mutation("a");
  ASSERT_TRUE(fixture.commit(process, {DropOperation{"t", "p"}}));
  EXPECT_TRUE(has_error(fixture.commit(process, mutation), ErrorCode::not_found));
  EXPECT_THAT(fixture.list_part_names(process, "t"), IsEmpty());
}

TEST_F(MutationTest, CopyOfAReplacedFileConflicts) {
  const auto writer = fixture.time.run(process.member->begin_part()).value();
  ASSERT_TRUE(fixture.time.run(writer->begin_file("copy")));
  ASSERT_TRUE(fixture.time.run(writer->append_stored_file("t", "p", "base")));
  const auto content = fixture.time.run(writer->finish()).value();
  ASSERT_TRUE(fixture.commit(process, stage_mutation("a")));
  EXPECT_TRUE(has_error(fixture.commit(process, {InsertOperation{"t", "q", content}}),
                        ErrorCode::conflict));
}

TEST_F(MutationTest, KeyCoversAttributesAndBytesBesideAStoredFile) {
  const auto commit_append = [&](const std::string& bytes, const std::string& attributes) {
    const auto writer = fixture.time.run(process.member->begin_part()).value();
    EXPECT_TRUE(fixture.time.run(writer->begin_file("log")));
    EXPECT_TRUE(fixture.time.run(writer->append_stored_file("t", "p", "base")));
    EXPECT_TRUE(fixture.time.run(writer->append_bytes(Bytes(bytes))));
    const auto content = fixture.time.run(writer->finish()).value();
    return fixture.commit(process, {InsertOperation{"t", "q", content, attributes}}, "key");
  };
  ASSERT_TRUE(commit_append("first", "a"));
  EXPECT_TRUE(commit_append("first", "a"));
  EXPECT_TRUE(has_error(commit_append("second", "a"), ErrorCode::conflict));
  EXPECT_TRUE(has_error(commit_append("first", "b"), ErrorCode::conflict));
}

TEST_F(MutationTest, RetryIsRecognizedWhateverTheBaseHasBecome) {
  const std::string position = fixture.commit(process, stage_mutation("a"), "key").value().position;
  ASSERT_TRUE(fixture.commit(process, stage_mutation("b")));
  EXPECT_EQ(fixture.commit(process, stage_mutation("a"), "key").value().position, position);
  ASSERT_TRUE(fixture.commit(process, {DropOperation{"t", "p"}}));
  EXPECT_EQ(fixture.commit(process, stage_mutation("a"), "key").value().position, position);
  EXPECT_THAT(fixture.list_part_names(process, "t"), IsEmpty());

  EXPECT_TRUE(has_error(fixture.commit(process, stage_mutation("c"), "key"), ErrorCode::conflict));
  EXPECT_TRUE(
      has_error(fixture.commit(process, stage_mutation("a", "other"), "key"), ErrorCode::conflict));
}

}  // namespace
}  // namespace blobpool
