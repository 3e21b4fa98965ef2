// Statements that need a dropped part, which the collector reclaims during a lapse.

#include <gmock/gmock.h>

#include "clickhouse_fixture.h"

namespace blobpool::clickhouse {
namespace {

struct LostContentTest : ClickHouseFixture, ::testing::Test {
  LostContentTest() {
    mount->thread = 1;
    run(mount->write_directory(make_table_path("all_1_1_0"),
                               {{"data.bin", filesystem::make_random_text(1, kMiB)}}));
    commit_other_change();
    // The cache could still provide the content.
    crash_and_restart();
    load_table();
    run(mount->make_directories(".clickhouse/metadata_dropped"));
  }

  void start_lapse() {
    mount->process.is_unreachable = true;
    fault = fixture.bucket.add_fault({.access_key = "writer"});
  }
  void finish_lapse() {
    fixture.time.run_for(1min);
    fixture.collect_garbage(collector, 6);
    fixture.bucket.remove_fault(fault);
    fixture.time.run_for(1min);
  }
  void drop_table() { run(mount->rename_path(make_database_path("t.sql"), dropped_path)); }
  Task<FileStatus> undrop_table() {
    return mount->rename_path(dropped_path, make_database_path("t.sql"));
  }
  bool has_path(const std::string& path) {
    return fixture.time.run(mount->find_path(path)).has_value();
  }

  MountedMember& collector = fixture.start_mount("collector");
  std::string dropped_path = fmt::format(".clickhouse/metadata_dropped/d.t.{}.sql", kTableUuid);
  std::uint64_t fault = 0;
};

TEST_F(LostContentTest, UndropAfterALapseIsRefused) {
  drop_table();
  start_lapse();
  finish_lapse();
  EXPECT_EQ(fixture.time.run(undrop_table()), make_errno(EPERM));
  EXPECT_TRUE(mount->file_system->get_status());
}

TEST_F(LostContentTest, UndropIsRevertedAfterALapseDuringItsCommit) {
  drop_table();
  run(undrop_table());  // Caches the manifests.
  drop_table();
  // After this call's probe of the store, the thread's rename sends none.
  run(mount->make_directories(".clickhouse/shadow/b"));
  fixture.time.run_for(1s);
  start_lapse();
  const auto undrop = FileSystemFixture::start_call(*mount, undrop_table());
  fixture.time.run_for(1s);
  ASSERT_TRUE(has_path(make_database_path("t.sql")));
  finish_lapse();

  ASSERT_TRUE(mount->file_system->get_status());
  EXPECT_EQ(undrop.get_value(), make_errno(EROFS));
  EXPECT_TRUE(has_path(dropped_path));
  commit_other_change();
  crash_and_restart();
  EXPECT_FALSE(has_path(make_database_path("t.sql")));
  EXPECT_FALSE(has_path(make_table_path("")));
}

TEST_F(LostContentTest, FreezeOfADroppedPartFailsAfterALapseDuringItsCommit) {
  const std::string copy = fmt::format(".clickhouse/shadow/b/store/bbb/{}/all_1_1_0", kTableUuid);
  const std::string source = make_table_path("all_1_1_0/data.bin");
  ASSERT_TRUE(has_path(source));
  run(mount->make_directories(copy));
  drop_table();
  start_lapse();
  FileSystemFixture::start_call(*mount, mount->link_path(source, copy + "/data.bin"));
  finish_lapse();

  ASSERT_TRUE(mount->file_system->get_status());
  EXPECT_EQ(fixture.time.run(mount->find_path(copy + "/txn_version.txt")).error_or(0), EROFS);
  commit_other_change();
  crash_and_restart();
  EXPECT_FALSE(has_path(copy));
}

}  // namespace
}  // namespace blobpool::clickhouse
