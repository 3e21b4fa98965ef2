// Which changes an upload in progress delays.

#include "clickhouse_fixture.h"

namespace blobpool::clickhouse {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::string_view kOtherUuid = "cccccccc-0000-4000-8000-000000000000";
constexpr Duration kUploadDelay = 5s;
// Far longer than a commit.
constexpr Duration kWaitTime = 2s;

/// Also has the table `d.u`. The store delays every blob, but a head carries the small parts.
struct CommitOrderTest : ClickHouseFixture, ::testing::Test {
  CommitOrderTest() {
    run(mount->write_directory(make_store_path(kOtherUuid, ""), {{"format_version.txt", "1"}}));
    publish_file(make_database_path("u.sql"), make_definition("a", kOtherUuid));
    fixture.bucket.add_fault({.kind = FaultKind::stall,
                              .key_prefix = "blobs/",
                              .operations = {emulator::FaultOperation::put},
                              .delay = kUploadDelay});
  }

  void close_large_file() {
    run(mount->write_directory("files", {{"large", filesystem::make_random_text(1, 300'000)}}));
    // A small part could otherwise share its pack.
    fixture.time.run_for(200ms);
  }

  Future<FileStatus> start_call(Task<FileStatus> call) {
    const Future<FileStatus> result = FileSystemFixture::start_call(*mount, std::move(call));
    fixture.time.run_for(kWaitTime);
    return result;
  }

  /// The part is uploaded in its rename.
  Future<FileStatus> start_large_mutation() {
    const std::string staging = make_table_path("tmp_mut_all_1_1_0_2");
    run(mount->write_directory(
        staging, {{"data.bin", filesystem::make_random_text(2, 300'000)}, {"count.txt", "100"}}));
    return FileSystemFixture::start_call(
        *mount, mount->rename_path(staging, make_table_path("all_1_1_0_2")));
  }

  Future<FileStatus> start_insert(std::string_view uuid) {
    const std::string staging = make_store_path(uuid, "tmp_insert_all_5_5_0");
    run(mount->write_directory(staging, {{"checksums.txt", "x"}, {"count.txt", "100"}}));
    return start_call(mount->sync_path(staging));
  }

  void expect_success(const Future<FileStatus>& result) {
    fixture.time.run(result.wait());
    EXPECT_EQ(result.get_value(), FileStatus());
  }
};

TEST_F(CommitOrderTest, InsertOvertakesTheUploadOfAnOrdinaryFile) {
  close_large_file();
  const auto insert = start_insert(kTableUuid);
  ASSERT_TRUE(insert.is_ready());
  expect_success(insert);
  crash_and_restart();
  EXPECT_THAT(list_refs(), ElementsAre("all_1_1_0"));
}

TEST_F(CommitOrderTest, InsertOvertakesTheUploadOfAnotherTable) {
  const auto mutation = start_large_mutation();
  EXPECT_TRUE(start_insert(kOtherUuid).is_ready());
  EXPECT_THAT(list_refs("d.u"), ElementsAre("tmp_insert_all_5_5_0"));
  EXPECT_FALSE(mutation.is_ready());
  expect_success(mutation);
  EXPECT_THAT(list_refs(), ElementsAre("all_1_1_0_2"));
}

TEST_F(CommitOrderTest, InsertFollowsTheUploadOfItsTable) {
  const auto mutation = start_large_mutation();
  const auto insert = start_insert(kTableUuid);
  EXPECT_FALSE(insert.is_ready());
  EXPECT_THAT(list_refs(), IsEmpty());
  expect_success(insert);
  EXPECT_THAT(list_refs(), ElementsAre("all_1_1_0_2", "tmp_insert_all_5_5_0"));
}

TEST_F(CommitOrderTest, ExchangeLinksBothTablesToTheUploadOfOne) {
  // After this call's probe of the store, the thread's rename sends none.
  constexpr filesystem::ThreadId kAdmittedThread = 2;
  mount->thread = kAdmittedThread;
  run(mount->make_directories(".clickhouse/shadow/b"));
  mount->thread = 1;
  const auto mutation = start_large_mutation();
  fixture.time.run_for(10ms);
  mount->thread = kAdmittedThread;
  const auto exchange = FileSystemFixture::start_call(
      *mount, mount->rename_path(make_database_path("t.sql"), make_database_path("u.sql"),
                                 RenameMode::exchange));
  fixture.time.run_for(500ms);
  const auto insert = start_insert(kOtherUuid);
  ASSERT_FALSE(exchange.is_ready()) << exchange.get_value().error_or(0);
  EXPECT_FALSE(insert.is_ready());
  EXPECT_THAT(list_refs("d.t"), IsEmpty());
  expect_success(exchange);
  expect_success(insert);
  EXPECT_THAT(list_refs("d.t"), ElementsAre("tmp_insert_all_5_5_0"));
  EXPECT_THAT(list_refs("d.u"), ElementsAre("all_1_1_0_2"));
}

TEST_F(CommitOrderTest, OrdinaryChangeFollowsEveryEarlierOne) {
  close_large_file();
  run(mount->write_directory("markers", {{"done", ""}}));
  const auto sync = start_call(mount->sync_path("markers/done"));
  EXPECT_FALSE(sync.is_ready());
  EXPECT_THAT(fixture.list_part_names(mount->process, "markers"), IsEmpty());
  expect_success(sync);
  EXPECT_THAT(fixture.list_part_names(mount->process, "files"), ElementsAre("large"));
}

TEST_F(CommitOrderTest, ResumedMountCommitsAnOvertakenTransaction) {
  close_large_file();
  ASSERT_TRUE(start_insert(kTableUuid).is_ready());
  const Future<Status> resume(fixture.runtime);
  mount = &fixture.resume_mount(*mount, [resume](Status status) { resume.set_value(status); });
  fixture.time.run(resume.wait());
  ASSERT_TRUE(resume.get_value());
  expect_success(start_call(mount->sync_path("files")));
  EXPECT_THAT(fixture.list_part_names(mount->process, "files"), ElementsAre("large"));
  EXPECT_THAT(list_refs(), ElementsAre("tmp_insert_all_5_5_0"));
}

}  // namespace
}  // namespace blobpool::clickhouse
