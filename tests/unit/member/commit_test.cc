#include "member_test_support.h"

namespace blobpool {
namespace {

struct CommitTest : ::testing::Test {
  MemberFixture fixture;
  MemberFixture::Process& writer = fixture.start_live_member("writer");
};

TEST_F(CommitTest, RepeatedInsertSucceedsAndOtherContentConflicts) {
  EXPECT_TRUE(fixture.insert_part(writer, "t", "p", make_files("a"))->has_created_part);
  EXPECT_FALSE(fixture.insert_part(writer, "t", "p", make_files("a"))->has_created_part);
  EXPECT_TRUE(
      has_error(fixture.insert_part(writer, "t", "p", make_files("b")), ErrorCode::conflict));
  EXPECT_EQ(fixture.read_part(writer, "t", "p"), make_files("a"));
}

TEST_F(CommitTest, FailedOperationRejectsWholeTransaction) {
  ASSERT_TRUE(fixture.insert_part(writer, "t", "p", make_files("a")));
  const auto result =
      fixture.commit(writer, {DropOperation{"t", "p"}, RenameOperation{"t", "absent", "t", "q"}});
  EXPECT_TRUE(has_error(result, ErrorCode::not_found));
  EXPECT_THAT(fixture.list_part_names(writer, "t"), ElementsAre("p"));
}

TEST_F(CommitTest, IdempotencyKeyOutlivesMergeAndRestart) {
  const auto insert = [&](const MemberFixture::Process& process, const std::string& content) {
    return fixture.commit(
        process, {InsertOperation{"t", "p", stage_content(fixture, process, content)}}, "key");
  };
  const std::string position = insert(writer, "a")->position;
  ASSERT_TRUE(fixture.commit(writer, {RenameOperation{"t", "p", "t", "merged"}}));
  writer.kill();
  const auto& restarted = fixture.start_live_member("writer");
  EXPECT_EQ(insert(restarted, "a")->position, position);
  EXPECT_TRUE(has_error(insert(restarted, "b"), ErrorCode::conflict));
  EXPECT_THAT(fixture.list_part_names(restarted, "t"), ElementsAre("merged"));
}

TEST_F(CommitTest, ConcurrentInsertsShareHeadWrites) {
  const auto count_writes = [&] {
    return fixture.get_status(writer).statistics.refs.head_write_count;
  };
  const std::uint64_t initial_count = count_writes();
  ASSERT_TRUE(fixture.time.run(
      run_in_parallel(fixture.runtime, 500, 500, [&](std::size_t index) -> Task<Status> {
        const std::string name = std::to_string(index);
        CO_RETURN_IF_ERROR(
            co_await testing::insert_part(*writer.member, "t", name, make_files(name)));
        co_return Status();
      })));
  EXPECT_EQ(fixture.get_status(writer).part_count, 500);
  EXPECT_LE(count_writes() - initial_count, 6);
}

TEST_F(CommitTest, MutationKeepsUntouchedFiles) {
  ASSERT_TRUE(fixture.insert_part(writer, "t", "p", {{"a", "1"}, {"b", "2"}, {"c", "3"}}));
  const auto staged = fixture.time.run([&]() -> Task<Result<std::shared_ptr<const StagedPart>>> {
    CO_ASSIGN_OR_RETURN(const auto part_writer, co_await writer.member->begin_part());
    CO_RETURN_IF_ERROR(co_await part_writer->begin_file("a"));
    CO_RETURN_IF_ERROR(co_await part_writer->append_bytes(Bytes("changed")));
    CO_RETURN_IF_ERROR(co_await part_writer->keep_files("t", "p", {"c"}));
    co_return co_await part_writer->finish();
  });
  ASSERT_TRUE(
      fixture.commit(writer, {DropOperation{"t", "p"}, InsertOperation{"t", "q", *staged}}));
  EXPECT_EQ(fixture.read_part(writer, "t", "q"), (Files{{"a", "changed"}, {"b", "2"}}));
}

TEST_F(CommitTest, InvalidNamesAreRefused) {
  for (const std::string& table : {std::string(), std::string("\0x", 2), std::string("\xff"),
                                   std::string(kMaxNameSize + 1, 'x')}) {
    EXPECT_TRUE(has_error(fixture.insert_part(writer, table, "p", make_files("a")),
                          ErrorCode::invalid_argument));
  }
  for (const std::string path : {"/a", "a/../b", "a//b", "./a", "a/"}) {
    EXPECT_TRUE(has_error(fixture.insert_part(writer, "t", "p", {{path, "a"}}),
                          ErrorCode::invalid_argument));
  }
  EXPECT_EQ(fixture.get_status(writer).part_count, 0);
}

TEST_F(CommitTest, ListsHonorPrefixStartAfterAndLimit) {
  for (const std::string part : {"a1", "b1", "b2", "b3", "c1"}) {
    ASSERT_TRUE(fixture.insert_part(writer, "t", part, make_files(part)));
  }
  const auto list = [&](const ListOptions& options) {
    return fixture.time.run(writer.member->list_parts("t", options)).value() |
           std::views::transform(&PartInfo::name) | std::ranges::to<std::vector>();
  };
  EXPECT_THAT(list({.prefix = "b"}), ElementsAre("b1", "b2", "b3"));
  EXPECT_THAT(list({.prefix = "b", .start_after = "b1", .limit = 1}), ElementsAre("b2"));
  EXPECT_THAT(list({.prefix = "b1", .start_after = "b1"}), IsEmpty());
}

TEST_F(CommitTest, SnapshotIsHiddenAndRestoresItsTable) {
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  ASSERT_TRUE(fixture.insert_part(writer, "t", "old", make_files("a")));
  ASSERT_TRUE(fixture.insert_part(writer, "t2", "other", make_files("b")));
  ASSERT_TRUE(fixture.time.run(writer.member->create_snapshot("s", "t", "")));
  EXPECT_TRUE(has_error(fixture.time.run(writer.member->create_snapshot("s", "", "")),
                        ErrorCode::conflict));
  ASSERT_TRUE(fixture.commit(writer, {RenameOperation{"t", "old", "t", "new"}}));
  EXPECT_EQ(fixture.time.run(writer.member->list_tables({}))->size(), 2);
  EXPECT_EQ(fixture.time.run(writer.member->list_snapshots())->at(0).part_count, 1);

  ASSERT_TRUE(fixture.time.run(writer.member->restore_snapshot("s", "")));
  fixture.time.run_for(1s);
  EXPECT_THAT(fixture.list_part_names(follower, "t"), ElementsAre("old"));
  EXPECT_THAT(fixture.time.run(follower.member->list_snapshots()).value(), IsEmpty());
  ASSERT_TRUE(fixture.time.run(writer.member->delete_snapshot("s", "")));
  EXPECT_TRUE(
      has_error(fixture.time.run(writer.member->restore_snapshot("s", "")), ErrorCode::not_found));
  EXPECT_EQ(fixture.read_part(writer, "t", "old"), make_files("a"));
}

TEST_F(CommitTest, RepeatedSnapshotRestoreKeepsLaterWrites) {
  ASSERT_TRUE(fixture.insert_part(writer, "t", "old", make_files("a")));
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_TRUE(fixture.time.run(writer.member->create_snapshot("s", "t", "create key")));
    ASSERT_TRUE(fixture.time.run(writer.member->restore_snapshot("s", "restore key")));
    if (attempt == 0) ASSERT_TRUE(fixture.insert_part(writer, "t", "new", make_files("b")));
  }
  EXPECT_THAT(fixture.list_part_names(writer, "t"), ElementsAre("new", "old"));
}

TEST_F(CommitTest, LargeRestoreCommitsWholeTablesInStepsAndOnlyOnce) {
  fixture.tuning.log_limits.max_atomic_restore_part_count = 3;
  const auto& process = fixture.start_live_member("limited");
  Member& member = *process.member;
  std::vector<Operation> drops;
  for (const char* table : {"a", "b", "c"}) {
    for (const char* part : {"p1", "p2"}) {
      ASSERT_TRUE(fixture.insert_part(process, table, part, make_files(part)));
      drops.emplace_back(DropOperation{table, part});
    }
  }
  ASSERT_TRUE(fixture.time.run(member.create_snapshot("s", "", "")));
  const std::string position = fixture.commit(process, drops).value().position;

  EXPECT_EQ(fixture.time.run(member.restore_snapshot("s", "", {.is_dry_run = true}))
                .value()
                .tables.size(),
            3);
  EXPECT_EQ(fixture.time.run(member.restore_snapshot("s", "key")).value().tables.size(), 3);

  const ChangeList changes = fixture.time.run(member.read_changes(position, 0s)).value();
  EXPECT_EQ(changes.transactions.size(), 3);
  for (const CommittedTransaction& step : changes.transactions) EXPECT_EQ(step.inserts.size(), 2);
  ASSERT_TRUE(fixture.insert_part(process, "c", "p3", make_files("p3")));
  ASSERT_TRUE(fixture.time.run(member.restore_snapshot("s", "key")));
  EXPECT_THAT(fixture.list_part_names(process, "c"), ElementsAre("p1", "p2", "p3"));
}

TEST_F(CommitTest, ChangesContinueFromPositionAfterRestart) {
  const std::string start = fixture.time.run(writer.member->read_changes("", 0s))->position;
  ASSERT_TRUE(fixture.insert_part(writer, "t", "p", make_files("a")));
  const std::string end = fixture.commit(writer, {DropOperation{"t", "p"}})->position;
  writer.kill();
  const auto& restarted = fixture.start_live_member("writer");

  const ChangeList changes = fixture.time.run(restarted.member->read_changes(start, 1s)).value();
  ASSERT_EQ(changes.transactions.size(), 2);
  EXPECT_EQ(changes.transactions[0].inserts.at(0).part.name, "p");
  EXPECT_EQ(changes.transactions[1].drops.at(0).part.name, "p");
  EXPECT_EQ(changes.position, end);
  EXPECT_THAT(fixture.time.run(restarted.member->read_changes(end, 1s))->transactions, IsEmpty());
}

}  // namespace
}  // namespace blobpool
