#include "mount_support/file_system_fixture.h"

namespace blobpool::filesystem {
namespace {

using ::testing::ElementsAre;

const Files kPart{{"f", "1"}};
const Files kTable{{"p", "/"}, {"p/f", "1"}};

/// Its mounts have no memory for idle tables.
struct TableEvictionTest : ::testing::Test {
  TableEvictionTest() {
    fixture.options.ref_memory_share = 0;
    mount = &fixture.start_mount("writer");
    initial_node_count = mount->file_system->get_statistics().node_count;
  }

  void run_call(Task<FileStatus> call) {
    ASSERT_EQ(fixture.time.run(std::move(call)), FileStatus());
  }
  void insert_part(const std::string& table, const std::string& part, const Files& files = kPart) {
    ASSERT_TRUE(fixture.insert_part(mount->process, table, part, files));
    fixture.time.run_for(10ms);
  }
  void wait_for_eviction() { fixture.time.run_for(65s); }
  [[nodiscard]] std::uint64_t count_nodes() const {
    return mount->file_system->get_statistics().node_count - initial_node_count;
  }
  Inode find_inode(const std::string& path) {
    return fixture.time.run(mount->find_path(path)).value().inode;
  }
  void restart_mount() {
    mount->process.kill();
    mount = &fixture.start_mount("writer");
  }
  void resume_mount() {
    ASSERT_EQ(mount->file_system->get_journal().find_unreported_change(), std::nullopt);
    const Future<Status> status(fixture.runtime);
    mount =
        &fixture.resume_mount(*mount, [status](const Status& value) { status.set_value(value); });
    fixture.time.run(status.wait());
    ASSERT_TRUE(status.get_value());
  }

  FileSystemFixture fixture{{.gc_grace = 1s}};
  MountedMember* mount = nullptr;
  std::uint64_t initial_node_count = 0;
};

TEST_F(TableEvictionTest, NodesFollowTheTablesInUse) {
  for (const char* table : {"a", "b", "c"}) insert_part(table, "p");
  restart_mount();
  EXPECT_EQ(count_nodes(), 3);
  EXPECT_EQ(fixture.read_tree(*mount, "a"), kTable);
  EXPECT_EQ(count_nodes(), 5);
  wait_for_eviction();
  EXPECT_EQ(count_nodes(), 3);
}

TEST_F(TableEvictionTest, EvictedTableIsNotEmpty) {
  insert_part("a", "p");
  insert_part("b", "q");
  restart_mount();
  EXPECT_EQ(fixture.time.run(mount->remove_path("a")), make_errno(ENOTEMPTY));
  restart_mount();
  EXPECT_EQ(fixture.time.run(mount->rename_path("a", "b")), make_errno(ENOTEMPTY));
  restart_mount();
  run_call(mount->rename_path("a", "b", RenameMode::exchange));
  restart_mount();
  run_call(mount->rename_path("b", "a/q/moved"));
  restart_mount();
  EXPECT_EQ(fixture.read_tree(*mount, "a/q/moved"), kTable);
}

TEST_F(TableEvictionTest, TableWithAnOpenFileOrAStagedPartStaysLoaded) {
  insert_part("open", "p");
  insert_part("staged", "p");
  const Inode inode = find_inode("open/p/f");
  ASSERT_TRUE(fixture.time.run(mount->file_system->open_node(inode, OpenMode::read)));
  run_call(mount->write_directory("staged/tmp_q", kPart));
  for (const char* table : {"a", "b"}) {
    insert_part(table, "p");
    EXPECT_EQ(fixture.read_tree(*mount, table), kTable);
  }
  fixture.time.run_for(10s);
  run_call(mount->rename_path("staged/tmp_q", "staged/q"));
  EXPECT_EQ(fixture.read_part(mount->process, "staged", "q"), kPart);
  wait_for_eviction();
  EXPECT_EQ(find_inode("open/p/f"), inode);
}

TEST_F(TableEvictionTest, LinkPinsAPartThatIsDroppedWhileItsTableIsEvicted) {
  const std::string content = make_random_text(1, kMiB);
  insert_part("a", "p", {{"f", content}});
  run_call(mount->link_path("a/p/f", "link"));
  const Inode inode = find_inode("link");
  ASSERT_TRUE(fixture.time.run(mount->file_system->open_node(inode, OpenMode::read)));
  run_call(mount->remove_path("link"));
  wait_for_eviction();
  ASSERT_EQ(count_nodes(), 2);
  ASSERT_TRUE(fixture.commit(mount->process, {DropOperation{"a", "p"}}));
  fixture.time.run_for(1s);
  fixture.collect_garbage(*mount, 8);
  resume_mount();
  EXPECT_TRUE(fixture.time.run(mount->read_node(inode)) == content);
  mount->file_system->close_node(inode, OpenMode::read);
  fixture.time.run_for(1min);
  fixture.collect_garbage(*mount, 8);
  EXPECT_THAT(fixture.bucket.list_keys("blobs/"), ::testing::IsEmpty());
  EXPECT_EQ(count_nodes(), 0);
}

TEST_F(TableEvictionTest, WorkingDirectoryStaysValidUntilItIsDropped) {
  for (const char* part : {"d/p", "q", "r"}) insert_part("a", part);
  const Inode directory = find_inode("a/d");
  const Inode part = find_inode("a/q");
  for (const Inode inode : {directory, part}) run_call(mount->file_system->enter_directory(inode));
  for (const EntryName& entry : {EntryName{directory, "p"}, EntryName{part, "f"}}) {
    wait_for_eviction();
    ASSERT_EQ(count_nodes(), 3);
    EXPECT_TRUE(fixture.time.run(mount->file_system->find_entry(entry)));
  }
  wait_for_eviction();
  ASSERT_TRUE(fixture.commit(mount->process, {DropOperation{"a", "q"}}));
  fixture.time.run_for(1s);
  EXPECT_EQ(count_nodes(), 2);
}

TEST_F(TableEvictionTest, DefinitionLoadsItsTableAndKeepsItLoaded) {
  insert_part("d.t", "p");
  restart_mount();
  const auto feed = fixture.time.run(mount->process.member->open_table_feed()).value();
  ASSERT_THAT(fixture.time.run(feed->read_transactions(0s)).value(),
              ElementsAre(::testing::IsEmpty()));
  insert_part("d.t", "table.sql");
  EXPECT_THAT(fixture.time.run(feed->read_transactions(0s)).value(),
              ElementsAre(::testing::SizeIs(2)));
  wait_for_eviction();
  EXPECT_EQ(count_nodes(), 3);
  restart_mount();
  EXPECT_EQ(count_nodes(), 3);
}

TEST_F(TableEvictionTest, LoadFailsInAnOutageAndSucceedsAfterIt) {
  insert_part("a", "p");
  restart_mount();
  fixture.bucket.add_fault({.kind = FaultKind::throttle, .duration = 60s});
  fixture.time.run_for(30s);
  EXPECT_EQ(fixture.time.run(mount->find_path("a/p")).error_or(0), EAGAIN);
  fixture.time.run_for(60s);
  EXPECT_EQ(fixture.read_tree(*mount, "a"), kTable);
}

TEST_F(TableEvictionTest, RestoreChangesEvictedAndAbsentTables) {
  for (const char* table : {"absent", "evicted"}) insert_part(table, "p");
  Member& member = *mount->process.member;
  ASSERT_TRUE(fixture.time.run(member.create_snapshot("s", "", "")));
  ASSERT_TRUE(fixture.commit(mount->process, {DropOperation{"absent", "p"}}));
  insert_part("evicted", "q");
  run_call(mount->file_system->enter_directory(find_inode("evicted/q")));
  wait_for_eviction();
  ASSERT_TRUE(fixture.time.run(member.restore_snapshot("s", "")));
  fixture.time.run_for(10ms);
  for (const char* table : {"absent", "evicted"})
    EXPECT_EQ(fixture.read_tree(*mount, table), kTable);
}

TEST_F(TableEvictionTest, PromotionMovesTheWriteAccessOfAnEvictedTable) {
  insert_part("a", "p");
  MountedMember& follower = fixture.start_mount("follower", {{"writer", "*"}});
  EXPECT_EQ(fixture.time.run(follower.rename_path("a/p", "a/q")), make_errno(EROFS));
  for (MountedMember* each : {mount, &follower})
    run_call(each->file_system->enter_directory(fixture.time.run(each->find_path("a/p"))->inode));
  wait_for_eviction();
  ASSERT_TRUE(fixture.time.run(follower.process.member->promote("writer", "*")));
  EXPECT_EQ(fixture.time.run(mount->rename_path("a/p", "a/r")), make_errno(EROFS));
  run_call(follower.rename_path("a/p", "a/q"));
  EXPECT_EQ(fixture.read_part(follower.process, "a", "q"), kPart);
}

TEST_F(TableEvictionTest, PublicFeedHasEveryTable) {
  insert_part("a", "p");
  restart_mount();
  const auto feed = fixture.time.run(mount->process.member->open_part_feed()).value();
  wait_for_eviction();
  insert_part("a", "q");
  EXPECT_THAT(fixture.time.run(feed->read_transactions(0s)).value(),
              ElementsAre(::testing::SizeIs(1), ::testing::SizeIs(1)));
  EXPECT_EQ(fixture.read_tree(*mount, "a").size(), 4);
}

TEST_F(TableEvictionTest, MountsMatchAModelThroughEvictionsLapsesAndRestarts) {
  MountedMember& follower = fixture.start_mount("follower", {{"writer", "*"}});
  std::mt19937_64 random(fixture.runtime.get_random().generate_bits());
  std::map<RefName, std::string> model;
  const auto generate_name = [&] {
    return RefName{fmt::format("t{}", random() % 6), fmt::format("p{}", random() % 2)};
  };
  for (int step = 0; step < 400; ++step) {
    const RefName name = generate_name();
    const RefName target = generate_name();
    const std::string path = name.first + "/" + name.second;
    const bool has_sibling =
        model.contains({name.first, "p0"}) && model.contains({name.first, "p1"});
    if (!model.contains(name)) {
      insert_part(name.first, name.second, {{"f", model[name] = std::to_string(step)}});
    } else if (has_sibling && !model.contains(target)) {
      run_call(mount->make_directories(target.first));
      run_call(mount->rename_path(path, target.first + "/" + target.second));
      model[target] = model.extract(name).mapped();
    } else {
      ASSERT_TRUE(fixture.commit(mount->process, {DropOperation{name.first, name.second}}));
      model.erase(name);
    }
    if (random() % 30 == 0) {
      fixture.bucket.add_fault({.kind = FaultKind::lost_reply, .duration = 30s});
      fixture.time.run_for(60s);
    }
    if (random() % 20 == 0) resume_mount();
    if (random() % 40 == 0) restart_mount();
    fixture.time.run_for(10ms + (random() % 1500 * 1ms));
    if (random() % 8 != 0) continue;
    Files expected;
    for (const auto& [ref, content] : model) {
      expected[ref.first] = expected[ref.first + "/" + ref.second] = "/";
      expected[ref.first + "/" + ref.second + "/f"] = content;
    }
    ASSERT_EQ(fixture.read_tree(*mount, ""), expected) << "step=" << step;
    if (model.contains(name)) run_call(mount->file_system->enter_directory(find_inode(path)));
    fixture.time.run_for(5s);
    ASSERT_EQ(fixture.read_tree(follower, ""), expected) << "step=" << step;
  }
}

}  // namespace
}  // namespace blobpool::filesystem
