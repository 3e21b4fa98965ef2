// Makes the kernel's calls for a DROP whose commit cannot be abandoned.

#include "clickhouse_fixture.h"

namespace blobpool::clickhouse {
namespace {

using filesystem::RenameSuspender;

constexpr ThreadId kThread = 7;
constexpr Duration kOutageDuration = 40s;

struct RenameSuspenderTest : ClickHouseFixture, ::testing::Test {
  RenameSuspenderTest() {
    run(mount->make_directories(".clickhouse/metadata_dropped"));
    // The name of a view's inner table begins with a dot.
    const std::string path = make_database_path("%2Einner.sql");
    run(mount->rename_path(make_database_path("t.sql"), path));
    inode = fixture.time.run(mount->find_path(path))->inode;
    rename = {*fixture.time.run(mount->find_parent(path)),
              *fixture.time.run(mount->find_parent(".clickhouse/metadata_dropped/d.inner.sql"))};
  }

  RenameSuspender& get_suspender() { return mount->file_system->get_rename_suspender(); }

  Future<FileStatus> start_rename(std::uint64_t call_number) {
    return FileSystemFixture::start_call(
        *mount, get_suspender().rename_entry(rename, kThread, {.number = call_number}));
  }

  FileResult<Inode> find_inode(const filesystem::EntryName& entry, ThreadId thread) {
    return fixture.time.run(get_suspender().find_entry(entry, thread))
        .transform([](const filesystem::NodeStatus& status) { return status.inode; });
  }

  void resume_mount() {
    mount->file_system->get_journal().flush();
    const Future<bool> is_resumed(fixture.time.get_runtime());
    mount = &fixture.resume_mount(
        *mount, [=](const Status& status) { is_resumed.set_value(status.has_value()); });
    fixture.time.run(is_resumed.wait());
    ASSERT_TRUE(is_resumed.get_value());
  }

  void suspend_rename() {
    fixture.bucket.add_fault({.duration = kOutageDuration});
    const Future<FileStatus> result = start_rename(1);
    fixture.time.run_for(2s);
    ASSERT_TRUE(result.is_ready());
    ASSERT_EQ(result.get_value(), make_errno(ESTALE));
  }

  void repeat_rename() {
    EXPECT_TRUE(find_inode({filesystem::kRootInode, ".clickhouse"}, kThread));
    EXPECT_TRUE(
        fixture.list_part_names(mount->process, make_pool_table_name({"d", ".inner"})).empty());
    EXPECT_EQ(find_inode(rename.source, kThread), inode);
    EXPECT_EQ(find_inode(rename.target, kThread), make_errno(ENOENT));
    const Future<FileStatus> result = start_rename(2);
    fixture.time.run(result.wait());
    EXPECT_EQ(result.get_value(), FileStatus());
    EXPECT_EQ(find_inode(rename.target, kThread), inode);
  }

  Inode inode = 0;
  RenameSuspender::Rename rename;
};

TEST_F(RenameSuspenderTest, RepetitionWaitsInItsFirstLookupUntilTheCommit) {
  ASSERT_FALSE(
      fixture.list_part_names(mount->process, make_pool_table_name({"d", ".inner"})).empty());
  suspend_rename();
  EXPECT_EQ(find_inode(rename.target, kThread + 1), inode);
  repeat_rename();
}

TEST_F(RenameSuspenderTest, EachCallCanBeSentAgainToTheNextProcess) {
  suspend_rename();
  resume_mount();
  const Future<FileStatus> first_result = start_rename(1);
  fixture.time.run(first_result.wait());
  EXPECT_EQ(first_result.get_value(), make_errno(ESTALE));
  repeat_rename();
  resume_mount();
  const Future<FileStatus> second_result = start_rename(2);
  fixture.time.run(second_result.wait());
  EXPECT_EQ(second_result.get_value(), FileStatus());
}

TEST_F(RenameSuspenderTest, CallThatTheKernelMayNotRepeatWaitsInTheRename) {
  ASSERT_EQ(find_inode({UINT32_MAX, "name"}, kThread), make_errno(ESTALE));
  fixture.bucket.add_fault({.duration = kOutageDuration});
  const Future<FileStatus> result = start_rename(1);
  fixture.time.run(result.wait());
  EXPECT_EQ(result.get_value(), FileStatus());
}

}  // namespace
}  // namespace blobpool::clickhouse
