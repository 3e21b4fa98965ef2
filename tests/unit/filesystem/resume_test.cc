#include <sys/stat.h>

#include "mount_support/file_system_fixture.h"

namespace blobpool::filesystem {
namespace {

struct ResumeTest : ::testing::Test {
  void run(Task<FileStatus> call) {
    ASSERT_EQ(fixture.time.run(std::move(call)), FileStatus());
    mount->file_system->get_journal().flush();
  }

  Status resume_mount() {
    const Future<Status> status(fixture.runtime);
    mount =
        &fixture.resume_mount(*mount, [status](const Status& value) { status.set_value(value); });
    fixture.time.run(status.wait());
    return status.get_value();
  }

  Inode open_dropped_file(const std::string& content) {
    run(mount->write_file("f", content));
    run(mount->sync_path("f"));
    const Inode inode = fixture.time.run(mount->find_path("f")).value().inode;
    EXPECT_TRUE(fixture.time.run(mount->file_system->open_node(inode, OpenMode::read)));
    run(mount->remove_path("f"));
    return inode;
  }

  FileSystemFixture fixture{{.gc_grace = 1s}};
  MountedMember* mount = &fixture.start_mount("writer");
};

TEST_F(ResumeTest, StagedPartIsPublishedByTheNextProcess) {
  const Files files{{"a", "small"}, {"b", make_random_text(1, 9 * kMiB)}};
  run(mount->write_directory("t/tmp_p", files));
  ASSERT_TRUE(resume_mount());
  EXPECT_THAT(fixture.list_part_names(mount->process, "t"),
              ::testing::Not(::testing::Contains("tmp_p")));
  run(mount->rename_path("t/tmp_p", "t/p"));
  EXPECT_TRUE(fixture.read_part(mount->process, "t", "p") == files);
}

TEST_F(ResumeTest, SuspendedMountRefusesAViewThatItsJournalWouldLack) {
  EXPECT_TRUE(mount->file_system->set_view_entries({{.path = "store/earlier", .text = "1"}}));
  mount->file_system->suspend();
  EXPECT_TRUE(
      has_error(mount->file_system->set_view_entries({{.path = "store/later", .text = "2"}}),
                ErrorCode::not_mounted));
}

TEST_F(ResumeTest, RepeatedExchangeHasOneEffectAndOneCommitWheneverItsProcessIsKilled) {
  run(mount->write_file("a", "1"));
  run(mount->write_file("b", "2"));
  Files expected{{"a", "1"}, {"b", "2"}};
  for (std::uint64_t number = 1; number < 100; ++number) {
    const auto exchange = [&] {
      return mount->file_system->rename_entry({kRootInode, "a"}, {kRootInode, "b"},
                                              RenameMode::exchange, 1, {7, number});
    };
    FileSystemFixture::start_call(*mount, exchange());
    fixture.time.run_for(number * 2ms);
    ASSERT_TRUE(resume_mount());
    run(exchange());
    std::swap(expected["a"], expected["b"]);
    ASSERT_EQ(fixture.read_tree(*mount, ""), expected);
  }
  mount->process.kill();
  EXPECT_EQ(fixture.read_tree(fixture.start_mount("writer"), ""), expected);
}

TEST_F(ResumeTest, RepeatedRenameFailsOnlyIfItsOwnTableWasTakenOver) {
  const std::array<std::string, 2> tables{"kept", "lost"};
  for (const std::string& table : tables) {
    ASSERT_TRUE(fixture.insert_part(mount->process, table, "old", {{"a", table}}));
  }
  MountedMember& successor = fixture.start_mount("successor", {{"writer", "*"}});
  fixture.time.run_for(1s);
  const auto rename_part = [&](std::uint32_t index) {
    const Inode directory = fixture.time.run(mount->find_path(tables.at(index))).value().inode;
    return mount->file_system->rename_entry({directory, "old"}, {directory, "new"},
                                            RenameMode::replace, 1, {index, 1});
  };
  ASSERT_FALSE(fixture.read_tree(*mount, "").empty());  // Caches the manifests.
  const auto fault = fixture.bucket.add_fault({.access_key = "writer"});
  for (const std::uint32_t index : {0, 1})
    FileSystemFixture::start_call(*mount, rename_part(index));
  fixture.time.run_for(100ms);
  for (const std::string& table : tables)
    ASSERT_TRUE(fixture.time.run(mount->find_path(table + "/new")));
  mount->file_system->get_journal().flush();
  mount->process.kill();
  fixture.bucket.remove_fault(fault);
  fixture.time.run_for(1min);
  ASSERT_TRUE(fixture.time.run(successor.process.member->promote("writer", "lost")));
  ASSERT_TRUE(resume_mount());

  EXPECT_EQ(fixture.time.run(rename_part(0)), FileStatus());
  EXPECT_THAT(fixture.list_part_names(mount->process, "kept"), ::testing::Contains("new"));
  EXPECT_EQ(fixture.time.run(rename_part(1)), make_errno(EROFS));
  EXPECT_THAT(fixture.list_part_names(successor.process, "lost"), ::testing::ElementsAre("old"));
}

TEST_F(ResumeTest, OpenFileOfADroppedPartSurvivesAGenerationThatBeginsDuringTheRestart) {
  Maintenance* collector =
      fixture.time.run(fixture.start_live_member("collector").member->get_maintenance()).value();
  for (int generation_count = 1; generation_count <= 4; ++generation_count) {
    const std::string content = make_random_text(generation_count, kMiB);
    const Inode inode = open_dropped_file(content);
    fixture.collect_garbage(*mount, generation_count);
    fixture.time.run_for(2s);
    mount->process.kill();
    fixture.runtime.spawn(
        [collector]() -> Task<> { std::ignore = co_await collector->collect_garbage({}); });
    fixture.time.run_for(2s);
    ASSERT_TRUE(resume_mount());
    fixture.collect_garbage(*mount, 4);
    EXPECT_TRUE(fixture.time.run(mount->read_node(inode)) == content) << generation_count;
  }
}

TEST_F(ResumeTest, OpenFileOfADroppedPartStaysPinned) {
  const std::string content = make_random_text(1, kMiB);
  const Inode inode = open_dropped_file(content);
  for (int round = 0; round < 12; ++round) {
    ASSERT_TRUE(resume_mount());
    fixture.time.run_for(1s);
    fixture.collect_garbage(*mount, 1);
  }
  EXPECT_TRUE(fixture.time.run(mount->read_node(inode)) == content);
  mount->file_system->close_node(inode, OpenMode::read);
  fixture.time.run_for(1min);
  fixture.collect_garbage(*mount, 8);
  EXPECT_THAT(fixture.bucket.list_keys("blobs/"), ::testing::IsEmpty());
}

TEST_F(ResumeTest, ChangesOfAProcessWithoutTheMountAppear) {
  ASSERT_TRUE(fixture.insert_part(mount->process, "t", "old", {{"a", "1"}}));
  fixture.time.run_for(1s);
  mount->process.kill();
  auto& process = fixture.start_live_member("writer", {}, "writer");
  ASSERT_TRUE(fixture.commit(process, {DropOperation{"t", "old"}}));
  ASSERT_TRUE(fixture.insert_part(process, "t", "new", {{"a", "2"}}));
  process.kill();
  ASSERT_TRUE(resume_mount());
  EXPECT_EQ(fixture.read_tree(*mount, "t"), (Files{{"new", "/"}, {"new/a", "2"}}));
}

TEST_F(ResumeTest, JournalStaysRefusedAfterAnotherHolder) {
  mount->process.kill();
  fixture.start_live_member("writer", {}, "another disk").kill();
  fixture.start_live_member("writer", {}, "writer").kill();
  EXPECT_TRUE(has_error(resume_mount(), ErrorCode::conflict));
}

TEST_F(ResumeTest, JournalStaysBounded) {
  for (int index = 0; index < 2000; ++index) {
    run(mount->write_file("f", make_random_text(index, 32 * kKiB)));
    run(mount->sync_path("f"));
    if (index % 500 == 0) ASSERT_TRUE(resume_mount());
    struct stat file{};
    ASSERT_EQ(::fstat(mount->journal_file, &file), 0);
    ASSERT_LT(file.st_blocks * 512, 8 * kMiB);
  }
}

TEST(JournalFileTest, AnyChangedByteIsDetectedOrHarmless) {
  const auto file = JournalFile::create(1).value();
  const int descriptor = file->get_descriptor();
  using Records = std::map<std::string, std::string>;
  Records expected;
  for (const std::string key : {"a", "b", "c", "d"}) {
    std::string transaction;
    add_journal_record(transaction, key, expected[key] = key + key);
    file->append_transaction(transaction);
    if (key < "c") ASSERT_TRUE(file->compact());
  }
  const auto read_records = [&]() -> Result<Records> {
    ASSIGN_OR_RETURN(const auto copy, JournalFile::open(FileDescriptor(::dup(descriptor)), 1));
    ASSIGN_OR_RETURN(const auto content, copy->read_content());
    return Records(content.records.begin(), content.records.end());
  };
  int refusal_count = 0;
  for (off_t offset = 0; offset >= 0; offset = ::lseek(descriptor, offset + 1, SEEK_DATA)) {
    char original = 0;
    ASSERT_EQ(::pread(descriptor, &original, 1, offset), 1);
    // 21 is the size of a transaction.
    for (const int difference : {1, -1, -21}) {
      const auto changed = static_cast<char>(original + difference);
      ASSERT_EQ(::pwrite(descriptor, &changed, 1, offset), 1);
      const Result<Records> records = read_records();
      ASSERT_EQ(records.value_or(expected), expected) << offset;
      if (!records) ++refusal_count;
    }
    ASSERT_EQ(::pwrite(descriptor, &original, 1, offset), 1);
  }
  EXPECT_GT(refusal_count, 200);
  EXPECT_EQ(read_records(), expected);
}

}  // namespace
}  // namespace blobpool::filesystem
