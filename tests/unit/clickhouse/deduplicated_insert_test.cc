// Concurrent inserts into a table with a deduplication log, with ClickHouse's parts lock.

#include "clickhouse/disk/registration.h"
#include "clickhouse_fixture.h"

namespace blobpool::clickhouse {
namespace {

constexpr int kClientCount = 16;

struct DeduplicatedInsertTest : ClickHouseFixture, ::testing::Test {
  DeduplicatedInsertTest() {
    run(mount->make_directories(make_table_path("deduplication_logs")));
    run(mount->write_file(log_path, ""));
    load_table();
    commit_other_change();
  }

  void restart_with_deferred_records() {
    fixture.options.policies = {
        make_policy_registration(FileSystemFixture::refuse_query, {.defers_deduplication = true})};
    crash_and_restart();
    load_table();
  }

  Task<std::uint64_t> fetch_commit_count() {
    co_return (co_await mount->process.member->get_status()).statistics.refs.transaction_count;
  }

  Task<FileStatus> close_part(int client) {
    const std::string path = make_table_path(fmt::format("tmp_insert_1_{0}_{0}_0", client));
    CO_RETURN_IF_ERROR(co_await mount->write_directory(path, {{"checksums.txt", path}}));
    CO_ASSIGN_OR_RETURN(const auto directory, co_await mount->find_path(path));
    co_return co_await mount->file_system->sync_node(directory.inode, /*thread=*/client);
  }

  Task<FileStatus> insert_part(int client, int record_count = 1) {
    Runtime& runtime = mount->process.runtime;
    CO_RETURN_IF_ERROR(co_await close_part(client));
    max_contender_count = std::max(max_contender_count, ++contender_count);
    while (std::exchange(is_locked, true)) co_await runtime.sleep_for(100us);
    const std::uint64_t initial_count = co_await fetch_commit_count();
    const std::string name = fmt::format("1_{0}_{0}_0", ++block_count);
    for (int index = 0; index < record_count; ++index) {
      CO_RETURN_IF_ERROR(co_await mount->write_file(
          log_path, fmt::format("1\t{}\t{}_{}\n", name, client, index), /*is_append=*/true));
    }
    const FileStatus status = co_await mount->rename_path(
        make_table_path(fmt::format("tmp_insert_1_{0}_{0}_0", client)), make_table_path(name));
    max_locked_commit_count =
        std::max(max_locked_commit_count, co_await fetch_commit_count() - initial_count);
    is_locked = false;
    --contender_count;
    co_return status;
  }

  void run_clients(int first_client = 1) {
    std::vector<Future<FileStatus>> inserts;
    for (int client = first_client; client <= kClientCount; ++client)
      inserts.push_back(FileSystemFixture::start_call(*mount, insert_part(client)));
    fixture.time.run_for(1min);
    for (const Future<FileStatus>& insert : inserts) {
      ASSERT_TRUE(insert.is_ready());
      EXPECT_EQ(insert.get_value(), FileStatus());
    }
  }

  std::size_t count_stored_records() {
    return std::ranges::count(
        fixture.read_tree(*mount, make_table_path("deduplication_logs")).at("1.txt"), '\n');
  }

  const std::string log_path = make_table_path("deduplication_logs/1.txt");
  bool is_locked = false;
  int block_count = 0;
  /// The inserts that hold the lock or wait for it. A query can starve behind two.
  int contender_count = 0;
  int max_contender_count = 0;
  std::uint64_t max_locked_commit_count = 0;
};

TEST_F(DeduplicatedInsertTest, OneInsertAtATimeTakesTheLockForOneCommit) {
  // Another program keeps a commit in flight.
  FileSystemFixture::start_call(*mount, [](MountedMember& member) -> Task<FileStatus> {
    for (int index = 0; index < 3 * kClientCount; ++index) {
      CO_RETURN_IF_ERROR(co_await member.write_file("other", "x", /*is_append=*/true));
      CO_RETURN_IF_ERROR(co_await member.sync_path("other"));
    }
    co_return FileStatus();
  }(*mount));
  run_clients();
  EXPECT_EQ(max_contender_count, 1);
  EXPECT_EQ(max_locked_commit_count, 1);
  crash_and_restart();
  EXPECT_EQ(count_stored_records(), kClientCount);
}

TEST_F(DeduplicatedInsertTest, BatchOfAsynchronousInsertsTakesOneCommit) {
  constexpr int kRecordCount = 450;
  run(insert_part(1, kRecordCount));
  EXPECT_EQ(max_locked_commit_count, 1);
  crash_and_restart();
  EXPECT_EQ(count_stored_records(), kRecordCount);
}

TEST_F(DeduplicatedInsertTest, InsertThatIsNeverRenamedDoesNotBlockTheQueue) {
  run(close_part(1));
  run_clients(2);
  EXPECT_EQ(max_contender_count, 1);
}

TEST_F(DeduplicatedInsertTest, DeferredRecordsTakeTheStoreOutOfTheLock) {
  restart_with_deferred_records();
  const std::uint64_t initial_count = fixture.time.run(fetch_commit_count());
  run_clients();
  EXPECT_EQ(max_locked_commit_count, 0);
  EXPECT_LT(fixture.time.run(fetch_commit_count()) - initial_count, kClientCount / 2);
  crash_and_restart();
  EXPECT_EQ(count_stored_records(), kClientCount);
}

TEST_F(DeduplicatedInsertTest, CrashLosesADeferredRecordButNotItsPart) {
  restart_with_deferred_records();
  run(insert_part(1));
  crash_and_restart();
  EXPECT_THAT(list_refs(), ::testing::Contains("1_1_1_0"));
  EXPECT_EQ(count_stored_records(), 0);
}

}  // namespace
}  // namespace blobpool::clickhouse
