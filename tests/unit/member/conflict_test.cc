#include "member_test_support.h"

namespace blobpool {
namespace {

using Process = MemberFixture::Process;

/// Two writers that follow each other, and their follower, all with two contents of t/p.
struct ConflictTest : ::testing::Test {
  void SetUp() override {
    ASSERT_TRUE(fixture.insert_part(first, "t", "p", make_files("a")));
    ASSERT_TRUE(fixture.insert_part(second, "t", "p", make_files("longer")));
    ASSERT_TRUE(fixture.time.run(first.member->set_follow_rules({{"second"}})));
    ASSERT_TRUE(fixture.time.run(second.member->set_follow_rules({{"first"}})));
    fixture.time.run_for(6s);
  }

  Result<Files> read_from_origin(const Process& process, const std::string& origin) {
    return fixture.time.run(testing::read_part(*process.member, "t", "p", {.origin = origin}));
  }

  MemberFixture fixture;
  Process& first = fixture.start_live_member("first");
  Process& second = fixture.start_live_member("second");
  Process& follower = fixture.start_live_member("follower", {{"first"}, {"second"}});
};

TEST_F(ConflictTest, WriterOfBothContentsDropsItsOriginalContentFirst) {
  ASSERT_TRUE(fixture.time.run(first.member->promote("second", "*")));
  ASSERT_TRUE(fixture.commit(first, {DropOperation{"t", "p"}}));
  fixture.time.run_for(6s);
  for (const Process* process : {&first, &second, &follower})
    EXPECT_EQ(fixture.read_part(*process, "t", "p"), make_files("longer"));
  ASSERT_TRUE(fixture.commit(first, {DropOperation{"t", "p"}}));
  EXPECT_THAT(fixture.list_part_names(first, "t"), IsEmpty());
}

TEST_F(ConflictTest, EveryMemberReportsTheSameConflict) {
  std::set<std::pair<Hash, std::uint64_t>> listed_hashes_and_sizes;
  for (const Process* process : {&first, &second, &follower}) {
    const Result<Files> read = fixture.read_part(*process, "t", "p");
    ASSERT_TRUE(has_error(read, ErrorCode::conflict));
    EXPECT_THAT(read.error().message, ::testing::HasSubstr("origin=first and origin=second"));
    EXPECT_EQ(read_from_origin(*process, "first"), make_files("a"));
    EXPECT_EQ(read_from_origin(*process, "second"), make_files("longer"));
    EXPECT_TRUE(has_error(read_from_origin(*process, "follower"), ErrorCode::not_found));
    const auto parts = fixture.time.run(process->member->list_parts("t", {})).value();
    ASSERT_EQ(parts.size(), 1);
    EXPECT_TRUE(parts[0].is_conflicted);
    const MemberStatus status = fixture.get_status(*process);
    EXPECT_EQ(status.conflicted_part_count, 1);
    listed_hashes_and_sizes.emplace(parts[0].content_hash, status.byte_count);
  }
  EXPECT_EQ(listed_hashes_and_sizes.size(), 1);
}

TEST_F(ConflictTest, NoOperationCopiesOneOfTheContents) {
  EXPECT_TRUE(
      has_error(fixture.commit(first, {RenameOperation{"t", "p", "t", "q"}}), ErrorCode::conflict));
  EXPECT_TRUE(
      has_error(fixture.time.run(first.member->create_snapshot("s", "", "")), ErrorCode::conflict));
  const auto writer = fixture.time.run(first.member->begin_part()).value();
  EXPECT_TRUE(has_error(fixture.time.run(writer->keep_files("t", "p", {})), ErrorCode::conflict));
  EXPECT_TRUE(has_error(
      fixture.commit(fixture.start_live_member("other"), {RelinkOperation{"follower", "t", "p"}}),
      ErrorCode::conflict));
}

TEST_F(ConflictTest, OriginRepeatsOnlyItsOwnContent) {
  EXPECT_TRUE(fixture.insert_part(first, "t", "p", make_files("a")));
  EXPECT_TRUE(
      has_error(fixture.insert_part(first, "t", "p", make_files("longer")), ErrorCode::conflict));
}

TEST_F(ConflictTest, DropOnAnOriginLeavesTheOtherContent) {
  ASSERT_TRUE(fixture.commit(second, {DropOperation{"t", "p"}}));
  fixture.time.run_for(6s);
  for (const Process* process : {&first, &second, &follower}) {
    EXPECT_EQ(fixture.read_part(*process, "t", "p"), make_files("a"));
    EXPECT_EQ(fixture.get_status(*process).conflicted_part_count, 0);
  }
}

TEST_F(ConflictTest, PromotedMemberDropsOnlyItsPredecessorsContent) {
  ASSERT_TRUE(fixture.time.run(follower.member->promote("first", "*")));
  ASSERT_TRUE(fixture.commit(follower, {DropOperation{"t", "p"}}));
  fixture.time.run_for(6s);
  EXPECT_EQ(fixture.read_part(second, "t", "p"), make_files("longer"));
}

TEST_F(ConflictTest, DropOnAFollowerIsRefused) {
  EXPECT_TRUE(has_error(fixture.commit(follower, {DropOperation{"t", "p"}}), ErrorCode::conflict));
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("p"));
}

TEST_F(ConflictTest, DropOfAnOriginDoesNotResolveTheConflict) {
  ASSERT_TRUE(fixture.time.run(first.member->release(5s)));
  drop_member(fixture, second, "first", /*is_new_writer=*/true);
  EXPECT_TRUE(has_error(fixture.read_part(follower, "t", "p"), ErrorCode::conflict));
  EXPECT_EQ(read_from_origin(follower, "first"), make_files("a"));
}

TEST_F(ConflictTest, DiscardOfAnOriginIsATransactionOfTheFeed) {
  const std::string position = fixture.time.run(follower.member->read_changes("", 0s))->position;
  ASSERT_TRUE(fixture.time.run(first.member->release(5s)));
  ASSERT_TRUE(try_member_drop(fixture, second, {.names = {"first"}, .discards_tables = true}));
  EXPECT_EQ(fixture.read_part(follower, "t", "p"), make_files("longer"));
  const ChangeList changes = fixture.time.run(follower.member->read_changes(position, 0s)).value();
  ASSERT_EQ(changes.transactions.size(), 1);
  EXPECT_EQ(changes.transactions.front().inserts.size(), 1);
}

}  // namespace
}  // namespace blobpool
