#include "mount_support/file_system_fixture.h"

namespace blobpool::filesystem {
namespace {

using ::testing::ElementsAre;

struct FileSystemTest : ::testing::Test {
  void run(Task<FileStatus> call) { ASSERT_EQ(fixture.time.run(std::move(call)), FileStatus()); }

  void publish_part(const std::string& name, Files files) {
    run(writer.write_directory("t/tmp_" + name, std::move(files)));
    run(writer.rename_path("t/tmp_" + name, "t/" + name));
  }

  Inode open_file(MountedMember& mount, const std::string& path) {
    const Inode inode = fixture.time.run(mount.find_path(path)).value().inode;
    return fixture.time.run(mount.file_system->open_node(inode, OpenMode::read)).value().inode;
  }

  std::uint64_t get_written_bytes() {
    return fixture.get_status(writer.process).statistics.blobs.written_bytes;
  }

  FileSystemFixture fixture{{.gc_grace = 1s}};
  MountedMember& writer = fixture.start_mount("writer");
};

TEST_F(FileSystemTest, StagedBytesAreUploadedAgainAfterALapse) {
  const Files files{{"a", make_random_text(1, 30 * kMiB)}, {"b", "small"}};
  MountedMember& collector = fixture.start_mount("collector");
  run(writer.write_directory("t/tmp_p", files));
  fixture.time.run_for(5s);
  ASSERT_GE(get_written_bytes(), 30 * kMiB);
  const auto outage = fixture.bucket.add_fault({.access_key = "writer"});
  const auto rename = FileSystemFixture::start_call(writer, writer.rename_path("t/tmp_p", "t/p"));
  fixture.time.run_for(30s);
  fixture.collect_garbage(collector, 6);
  ASSERT_EQ(rename.get_value(), make_errno(EAGAIN));
  ASSERT_LE(fixture.bucket.list_keys("blobs/").size(), 1);

  fixture.bucket.remove_fault(outage);
  fixture.time.run_for(5s);
  run(writer.sync_path("t/p"));

  EXPECT_TRUE(fixture.read_part(writer.process, "t", "p") == files);
}

TEST_F(FileSystemTest, CallOutlastsTwoSlowCommitsThatEachTakeLessThanTheTimeout) {
  for (const char* path : {"t/tmp_first", "t/tmp_p", "t/tmp_q"})
    run(writer.write_directory(path, {{"a", path}}));
  run(writer.rename_path("t/tmp_first", "t/first"));
  const emulator::FaultRule refusal{
      .kind = emulator::FaultKind::throttle, .duration = 5s, .key_prefix = "heads/"};
  fixture.bucket.add_fault(refusal);
  const auto first = FileSystemFixture::start_call(writer, writer.rename_path("t/tmp_p", "t/p"));
  fixture.time.run_for(1s);
  const auto second = FileSystemFixture::start_call(writer, writer.rename_path("t/tmp_q", "t/q"));
  while (!first.is_ready()) fixture.time.run_for(1ms);
  fixture.bucket.add_fault(refusal);
  fixture.time.run_for(10s);
  EXPECT_TRUE(first.get_value());
  EXPECT_TRUE(second.get_value());
}

TEST_F(FileSystemTest, MountStopsOnceAnotherProcessHasHeldTheLease) {
  run(writer.write_directory("t/tmp_p", {{"a", "outdated"}}));
  fixture.time.run_for(1s);
  // The first process can reach the store again only after the second has released the lease.
  const auto outage = fixture.bucket.add_fault({.access_key = "writer"});
  // The rename stays queued.
  EXPECT_EQ(fixture.time.run(writer.rename_path("t/tmp_p", "t/p")), make_errno(EAGAIN));
  fixture.time.run_for(25s);
  auto& standby = fixture.start_process({.name = "writer"}, "other disk", "standby");
  ASSERT_TRUE(fixture.time.run(standby.member->wait_until_live(60s)));
  ASSERT_TRUE(fixture.insert_part(standby, "t", "p", {{"a", "current"}}));
  ASSERT_TRUE(fixture.time.run(standby.member->release(5s)));
  fixture.bucket.remove_fault(outage);
  fixture.time.run_for(10s);

  EXPECT_EQ(fixture.time.run(writer.sync_path("t")), make_errno(EIO));
  EXPECT_EQ(fixture.time.run(writer.make_directories("t/q")), make_errno(EIO));
  EXPECT_EQ(fixture.read_part(writer.process, "t", "p"), (Files{{"a", "current"}}));
}

TEST_F(FileSystemTest, ConcurrentRenamesShareCommits) {
  constexpr int kPartCount = 50;
  std::vector<Future<FileStatus>> renames;
  for (int index = 0; index < kPartCount; ++index) {
    const std::string name = std::to_string(index);
    run(writer.write_directory("t/tmp_" + name, {{"a", name}}));
    renames.push_back(
        FileSystemFixture::start_call(writer, writer.rename_path("t/tmp_" + name, "t/" + name)));
  }
  for (const auto& rename : renames) fixture.time.run(rename.wait());

  EXPECT_EQ(fixture.list_part_names(writer.process, "t").size(), kPartCount);
  EXPECT_LE(fixture.get_status(writer.process).statistics.refs.transaction_count, 4);
}

TEST_F(FileSystemTest, OpenFileOutlivesRepackingAndItsDrop) {
  MountedMember& reader = fixture.start_mount("reader", {{"writer"}});
  const std::string content = make_random_text(1, 300'000);
  publish_part("base", {{"kept", content}, {"removed", make_random_text(2, 300'000)}});
  run(writer.make_directories("t/tmp_p"));
  run(writer.link_path("t/base/kept", "t/tmp_p/kept"));
  run(writer.rename_path("t/tmp_p", "t/p"));
  ASSERT_TRUE(fixture.commit(writer.process, {DropOperation{"t", "base"}}));
  fixture.time.run_for(6s);
  const Inode file = open_file(reader, "t/p/kept");

  fixture.collect_garbage(writer, 10);
  ASSERT_GT(fixture.get_status(writer.process).statistics.blobs.repacked_bytes, 0);
  ASSERT_TRUE(fixture.commit(writer.process, {DropOperation{"t", "p"}}));
  fixture.collect_garbage(writer, 10);

  EXPECT_EQ(fixture.time.run(reader.find_path("t/p")).error(), ENOENT);
  EXPECT_TRUE(fixture.time.run(reader.read_node(file)) == content);
  reader.file_system->close_node(file, OpenMode::read);
  fixture.collect_garbage(writer, 8);
  EXPECT_THAT(fixture.bucket.list_keys("blobs/"), ::testing::IsEmpty());
}

TEST_F(FileSystemTest, HardLinkOutlivesItsSource) {
  const std::string content = make_random_text(1, 300'000);
  publish_part("base", {{"a", content}});
  run(writer.make_directories("t/tmp_p"));
  run(writer.link_path("t/base/a", "t/tmp_p/a"));
  ASSERT_TRUE(fixture.commit(writer.process, {DropOperation{"t", "base"}}));
  fixture.collect_garbage(writer, 8);

  run(writer.rename_path("t/tmp_p", "t/p"));

  EXPECT_EQ(get_written_bytes(), content.size());
  EXPECT_TRUE(fixture.read_part(writer.process, "t", "p") == (Files{{"a", content}}));
}

TEST_F(FileSystemTest, HardLinkToADroppedReplicaIsCopied) {
  const Files files{{"a", make_random_text(1, 300'000)}};
  publish_part("base", files);
  MountedMember& reader = fixture.start_mount("reader", {{"writer"}});
  run(reader.make_directories("own/tmp_p"));
  run(reader.link_path("t/base/a", "own/tmp_p/a"));
  ASSERT_TRUE(fixture.commit(writer.process, {DropOperation{"t", "base"}}));
  fixture.collect_garbage(writer, 8);

  run(reader.rename_path("own/tmp_p", "own/p"));

  EXPECT_TRUE(fixture.read_part(reader.process, "own", "p") == files);
}

TEST_F(FileSystemTest, WriteToADamagedFileFailsWithoutStoppingTheMount) {
  const std::string content = make_random_text(1, 20 * kMiB);
  publish_part("p", {{"a", content}});
  fixture.time.run_for(10s);
  writer.process.kill();
  for (const std::string& key : fixture.bucket.list_keys("blobs/")) {
    if (fixture.bucket.find_body(key).value().get_view().starts_with(content.substr(0, 100)))
      fixture.bucket.delete_key(key);
  }
  MountedMember& mount = fixture.start_mount("writer");
  const Inode file = fixture.time.run(mount.create_file("t/p/a")).value().inode;

  EXPECT_EQ(fixture.time.run(mount.file_system->write_file(file, 5, Bytes("x"))), make_errno(EIO));

  mount.file_system->close_node(file, OpenMode::write);
  run(mount.write_file("t/other", "1"));
  run(mount.sync_path("t/other"));
}

TEST_F(FileSystemTest, StreamedFilesCanStillBeChangedRenamedAndRemoved) {
  Files files;
  for (const char* name : {"appended", "renamed", "rewritten", "unlinked"}) {
    files[name] = make_random_text(files.size(), 5 * kMiB);
  }
  run(writer.write_directory("t/tmp_p", files));
  run(writer.write_file("t/tmp_p/appended", "more", /*is_append=*/true));
  run(writer.rename_path("t/tmp_p/renamed", "t/tmp_p/new"));
  run(writer.write_file("t/tmp_p/rewritten", ""));
  run(writer.remove_path("t/tmp_p/unlinked"));
  run(writer.rename_path("t/tmp_p", "t/p"));

  EXPECT_TRUE(
      fixture.read_part(writer.process, "t", "p") ==
      (Files{
          {"appended", files["appended"] + "more"}, {"new", files["renamed"]}, {"rewritten", ""}}));
}

TEST_F(FileSystemTest, LargePartIsSpooledAndReleasedAtItsCommit) {
  fixture.options.memory_limit = 16 * kMiB;
  MountedMember& mount = fixture.start_mount("small");
  const Files files{{"a", make_random_text(1, 40 * kMiB)}};
  run(mount.write_directory("t/tmp_p", files));
  EXPECT_LT(mount.file_system->get_statistics().staged_memory_bytes, 6 * kMiB);
  EXPECT_TRUE(fixture.read_tree(mount, "t/tmp_p") == files);

  run(mount.rename_path("t/tmp_p", "t/p"));
  fixture.time.run_for(1s);

  EXPECT_EQ(mount.file_system->get_statistics().staged_disk_bytes, 0);
  EXPECT_TRUE(fixture.read_tree(mount, "t/p") == files);
}

TEST_F(FileSystemTest, FailedWriteFailsTheRenameOfItsDirectory) {
  fixture.options = {"/nonexistent", 16 * kMiB};
  MountedMember& mount = fixture.start_mount("small");
  ASSERT_FALSE(
      fixture.time.run(mount.write_directory("t/tmp_p", {{"a", std::string(8 * kMiB, 'a')}})));

  EXPECT_FALSE(fixture.time.run(mount.rename_path("t/tmp_p", "t/p")));
  EXPECT_THAT(fixture.list_part_names(mount.process, "t"), ::testing::IsEmpty());
}

TEST_F(FileSystemTest, StalledWritersHoldNoUploadMemory) {
  for (int index = 0; index < 12; ++index) {
    run(writer.write_directory(fmt::format("t/tmp_{}", index),
                               {{"a", make_random_text(index, 5 * kMiB)}}));
  }
  fixture.time.run_for(3s);
  EXPECT_EQ(fixture.get_status(writer.process).statistics.blobs.buffered_bytes, 0);
}

TEST_F(FileSystemTest, AbandonedStagingDirectoryIsCommitted) {
  run(writer.write_directory("t/tmp_notes", {{"a", "1"}}));
  fixture.time.run_for(50s);
  EXPECT_THAT(fixture.list_part_names(writer.process, "t"), ::testing::IsEmpty());
  fixture.time.run_for(15s);
  EXPECT_THAT(fixture.list_part_names(writer.process, "t"), ElementsAre("tmp_notes"));
}

TEST_F(FileSystemTest, AbandonedStagingDirectoryKeepsAHiddenPartWithItsName) {
  const Files files{{"a", "mount"}};
  run(writer.write_directory("t/tmp_p", files));
  ASSERT_TRUE(fixture.insert_part(writer.process, "t", "tmp_p", {{"b", "api"}}));
  fixture.time.run_for(62s);

  auto parts = fixture.time.run(writer.process.member->list_parts("t", {})).value();
  ASSERT_EQ(std::erase_if(parts, [](const PartInfo& part) { return part.name == "tmp_p"; }), 1);
  ASSERT_EQ(parts.size(), 1);
  EXPECT_EQ(fixture.read_part(writer.process, "t", parts.front().name), files);
  EXPECT_EQ(fixture.read_tree(writer, "t/tmp_p"), (Files{{"b", "api"}}));
}

TEST_F(FileSystemTest, RefusedClaimDiscardsOnlyTheChangesOfItsTable) {
  auto& owner = fixture.start_mount("owner").process;
  ASSERT_TRUE(fixture.time.run(owner.member->claim_tables({{"taken", TableKind::exclusive}})));
  ASSERT_TRUE(fixture.insert_part(owner, "taken", "p", {{"a", "owner"}}));

  run(writer.write_directory("taken", {{"a", "discarded"}}));
  run(writer.write_directory("t", {{"a", "kept"}}));
  EXPECT_EQ(fixture.time.run(writer.sync_path("")), make_errno(EROFS));
  run(writer.make_directories("taken"));
  EXPECT_EQ(fixture.time.run(writer.rename_path("t/a", "taken/a")), make_errno(EROFS));
  EXPECT_EQ(fixture.time.run(writer.sync_path("")), make_errno(EROFS));
  run(writer.write_file("t/b", "later"));
  run(writer.sync_path("t/b"));

  EXPECT_EQ(fixture.read_tree(writer, "t"), (Files{{"a", "kept"}, {"b", "later"}}));
  EXPECT_THAT(fixture.list_part_names(writer.process, "t"), ElementsAre("a", "b"));
}

/// Closes a rewritten file `delay` after a promotion's drain. Returns whether that had finished.
bool check_close_during_promotion(Duration delay) {
  struct Listener final : HandoverListener {
    Task<Status> drain_tables(std::vector<std::string> tables) override {
      has_drained = true;
      return file_system->drain_tables(std::move(tables));
    }
    Task<Status> recover_tables(std::vector<std::string> /*tables*/) override {
      co_return Status();
    }
    void notify_access_changed() override { file_system->refresh_access(); }

    FileSystem* file_system = nullptr;
    bool has_drained = false;
  };
  FileSystemFixture fixture;
  MountedMember& writer = fixture.start_mount("writer");
  auto& successor = fixture.start_mount("successor", {{"writer"}}).process;
  const auto listener = std::make_shared<Listener>();
  listener->file_system = writer.file_system.get();
  EXPECT_TRUE(fixture.time.run(writer.process.member->set_handover_listener(listener)));
  EXPECT_TRUE(fixture.time.run(writer.write_directory("t", {{"file", "old"}})));
  EXPECT_TRUE(fixture.time.run(writer.sync_path("t")));
  const Inode file = fixture.time.run(writer.create_file("t/file")).value().inode;
  EXPECT_TRUE(fixture.time.run(writer.file_system->write_file(file, 0, Bytes(std::string("new")))));

  bool is_promoted = false;
  const auto promote = [&]() -> Task<> {
    is_promoted = (co_await successor.member->promote("writer", "*")).has_value();
  };
  successor.runtime.spawn(promote());
  while (!listener->has_drained) fixture.time.run_for(1ms);
  fixture.time.run_for(delay);
  const bool was_promoted = is_promoted;
  writer.file_system->close_node(file, OpenMode::write);
  fixture.time.run_for(5s);

  EXPECT_TRUE(is_promoted);
  EXPECT_THAT(fixture.read_tree(writer, ""),
              ::testing::Contains(::testing::Pair(::testing::_, "new")));
  return was_promoted;
}

TEST(FileSystemPromotionTest, RewriteThatIsClosedAtAnyTimeIsCommittedOrSaved) {
  for (Duration delay = 1ms; !HasFailure(); delay += 10ms) {
    SCOPED_TRACE(fmt::format("delay_ms={}", delay / 1ms));
    if (check_close_during_promotion(delay)) break;
  }
}

TEST_F(FileSystemTest, FullPartRefusesAnotherFile) {
  run(writer.make_directories("t/tmp_p"));
  run(writer.write_file("t/file", ""));
  const auto create_files = [&]() -> Task<FileStatus> {
    for (std::size_t index = 0; index < kMaxWrittenFileCount; ++index)
      CO_RETURN_IF_ERROR(co_await writer.write_file(fmt::format("t/tmp_p/{}", index), ""));
    co_return FileStatus();
  };
  run(create_files());
  run(writer.make_directories("t/tmp_p/empty"));
  EXPECT_EQ(fixture.time.run(writer.write_file("t/tmp_p/empty/a", "")), make_errno(ENOSPC));
  EXPECT_EQ(fixture.time.run(writer.rename_path("t/file", "t/tmp_p/a")), make_errno(ENOSPC));
  run(writer.rename_path("t/file", "t/tmp_p/0"));
  run(writer.rename_path("t/tmp_p", "t/p"));

  const auto part = fixture.time.run(writer.process.member->open_part("t", "p", {})).value();
  EXPECT_EQ(part->list_files().size(), kMaxFilesPerPart);
}

TEST_F(FileSystemTest, NodesInsidePartsStayWithinTheMemoryLimit) {
  Files files;
  for (int index = 0; index < 20; ++index) files[std::to_string(index)] = "x";
  for (int index = 0; index < 200; ++index) publish_part(std::to_string(index), files);
  fixture.options.memory_limit = 8 * kMiB;
  MountedMember& reader = fixture.start_mount("reader", {{"writer"}});

  EXPECT_EQ(fixture.read_tree(reader, "t"), fixture.read_tree(writer, "t"));
  EXPECT_LT(reader.file_system->get_statistics().node_count, 2000 + kViewShardCount);
}

TEST_F(FileSystemTest, HiddenRefAppearsWhenItsPathIsFree) {
  ASSERT_TRUE(fixture.insert_part(writer.process, "t", "a", {{"f", "outer"}}));
  ASSERT_TRUE(fixture.insert_part(writer.process, "t", "a/b", {{"f", "inner"}}));
  ASSERT_TRUE(fixture.insert_part(writer.process, "t", "../c", {{"f", "invalid"}}));
  fixture.time.run_for(1ms);
  EXPECT_EQ(writer.file_system->get_statistics().hidden_ref_count, 2);

  ASSERT_TRUE(fixture.commit(writer.process, {DropOperation{"t", "a"}}));
  fixture.time.run_for(1ms);

  EXPECT_EQ(fixture.read_tree(writer, "t"), (Files{{"a", "/"}, {"a/b", "/"}, {"a/b/f", "inner"}}));
}

TEST_F(FileSystemTest, ConflictedPartIsAnErrorUntilOneOriginDropsIt) {
  MountedMember& other = fixture.start_mount("other");
  publish_part("p", {{"a", "first"}});
  ASSERT_TRUE(fixture.insert_part(other.process, "t", "p", {{"a", "second"}}));
  MountedMember& reader = fixture.start_mount("reader", {{"writer"}, {"other"}});
  EXPECT_EQ(fixture.time.run(reader.read_tree("t/p")), make_errno(EIO));

  run(writer.rename_path("t/p", "t/delete_tmp_p"));
  fixture.time.run_for(2s);

  EXPECT_EQ(fixture.read_tree(reader, "t/p"), (Files{{"a", "second"}}));
}

TEST_F(FileSystemTest, RenameKeepsTheAttributesOfAnotherInterface) {
  Member& member = *writer.process.member;
  const auto content = fixture.time.run(testing::stage_part(member, {{"a", "1"}})).value();
  ASSERT_TRUE(fixture.commit(writer.process, {InsertOperation{"t", "p", content, "rows=1"}}));
  fixture.time.run_for(1s);

  run(writer.rename_path("t/p", "t/q"));
  run(writer.rename_path("t/q", "t/r"));

  EXPECT_EQ(fixture.time.run(member.find_part("t", "r", {})).value().attributes, "rows=1");
}

TEST(FileContentTest, RandomChangesEqualThoseToAString) {
  SeededRandomGenerator random(1);
  FileContent content;
  std::string model;
  for (int step = 0; step < 2000; ++step) {
    const std::uint64_t offset = random.generate_below(100);
    const std::string text = make_random_text(step, random.generate_below(20));
    if (text.empty()) content.set_size(offset);
    for (const Extent& extent : FileContent(text).get_extents({0, text.size()}))
      content.write_extent(offset, extent);
    model.resize(text.empty() ? offset : std::max(model.size(), offset + text.size()));
    model.replace(offset, text.size(), text);

    const ByteRange range{random.generate_below(model.size() + 1), random.generate_below(120)};
    std::string read;
    for (const Extent& extent : content.get_extents(range)) {
      const auto* block = extent.get_source<const MemoryBlock>();
      read += block == nullptr ? std::string(extent.range.length, '\0')
                               : std::string(block->bytes.get_view().substr(extent.range.offset,
                                                                            extent.range.length));
    }
    ASSERT_EQ(read, model.substr(range.offset, range.length));
  }
}

}  // namespace
}  // namespace blobpool::filesystem
