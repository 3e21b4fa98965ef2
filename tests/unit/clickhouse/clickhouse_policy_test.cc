// Replays the calls that ClickHouse makes, with a crash where its statements are not atomic.

#include "clickhouse/disk/disk_layout.h"
#include "clickhouse/sql/classifier.h"
#include "clickhouse_fixture.h"

namespace blobpool::clickhouse {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

struct ClickHousePolicyTest : ClickHouseFixture, ::testing::Test {};

TEST_F(ClickHousePolicyTest, InsertIsDurableAtItsSyncAndItsRenameDoesNotWait) {
  publish_file(make_table_path("mutation_7.txt"), "commands: DELETE WHERE a = 'DROP COLUMN'");
  stage_part("tmp_insert_all_9_9_0");
  stage_part("tmp_insert_all_10_10_0");
  const TimePoint start_time = fixture.time.get_time();
  rename_part("tmp_insert_all_9_9_0", "all_8_8_0");
  EXPECT_EQ(fixture.time.get_time(), start_time);

  crash_and_restart();

  EXPECT_THAT(list_refs(), ElementsAre("all_8_8_0", "all_9_9_0", "mutation_7.txt"));
  EXPECT_EQ(fixture.read_tree(*mount, make_table_path("all_9_9_0")).at("checksums.txt"),
            "tmp_insert_all_10_10_0");
  EXPECT_EQ(fixture.read_tree(*mount, make_database_path("")),
            (Files{{"t.sql", make_definition("a")}}));
}

TEST_F(ClickHousePolicyTest, HeldRenameFailsIfItsDefinitionIsRemoved) {
  const std::string definition = make_database_path("followed.sql");
  publish_file(definition, make_definition("a", "b10b9001-cccc-4000-8000-000000000000"));
  run(mount->make_directories(make_store_path(kScratchDatabaseUuid, "")));
  publish_file(".clickhouse/metadata/%2Eblobpool.sql",
               fmt::format("ATTACH DATABASE _ UUID '{}'\nENGINE = Atomic\n", kScratchDatabaseUuid));
  filesystem::RenameGate& gate = mount->file_system->get_rename_gate();
  const Future<bool> is_held(fixture.runtime);
  mount->process.runtime.spawn(
      [&gate, is_held]() -> Task<> { is_held.set_value(co_await gate.hold_rename("hidden.sql")); });
  fixture.time.run_for(1ms);
  const auto rename = FileSystemFixture::start_call(
      *mount, mount->rename_path(definition, make_store_path(kScratchDatabaseUuid, "hidden.sql")));
  fixture.time.run_for(1s);
  ASSERT_TRUE(is_held.is_ready());

  run(mount->remove_path(definition));
  ASSERT_TRUE(gate.finish_rename("hidden.sql", /*is_allowed=*/true));

  fixture.time.run(rename.wait());
  EXPECT_EQ(rename.get_value(), make_errno(EBUSY));
}

TEST_F(ClickHousePolicyTest, RemovedInsertDoesNotReturn) {
  stage_part("tmp_insert_all_1_1_0");
  stage_part("tmp_insert_all_2_2_0");
  run(mount->remove_path(make_table_path("tmp_insert_all_1_1_0/checksums.txt")));
  EXPECT_THAT(list_refs(), ElementsAre("tmp_insert_all_2_2_0"));
  rename_part("tmp_insert_all_2_2_0", "delete_tmp_tmp_insert_all_2_2_0");
  EXPECT_THAT(list_refs(), IsEmpty());
}

TEST_F(ClickHousePolicyTest, DeduplicationRecordIsCommittedWithItsPart) {
  run(mount->make_directories(make_table_path("deduplication_logs")));
  stage_part("tmp_insert_all_1_1_0");
  run(mount->write_file(make_table_path("deduplication_logs/1.txt"), "1\tall_1_1_0\tblock\n"));
  commit_other_change();
  EXPECT_THAT(list_refs(), IsEmpty());

  rename_part("tmp_insert_all_1_1_0", "all_1_1_0");

  EXPECT_THAT(list_refs(), ElementsAre("all_1_1_0", "deduplication_logs/1.txt"));
}

TEST_F(ClickHousePolicyTest, ColumnRenameIsCommittedWithTheDefinition) {
  publish_file(make_table_path("mutation_1.txt"), "commands: (RENAME COLUMN a TO b)\n");
  commit_other_change();
  EXPECT_THAT(list_refs(), IsEmpty());

  publish_file(make_database_path("t.sql"), make_definition("b"), RenameMode::exchange);
  crash_and_restart();

  EXPECT_THAT(list_refs(), ElementsAre("mutation_1.txt"));
  EXPECT_EQ(fixture.read_tree(*mount, make_database_path("")).at("t.sql"), make_definition("b"));
}

TEST_F(ClickHousePolicyTest, TableLoadRollsBackWhatAKilledEngineLeftIncomplete) {
  const std::string log_path = make_table_path("deduplication_logs/1.txt");
  run(mount->make_directories(make_table_path("deduplication_logs")));
  stage_part("tmp_insert_all_1_1_0");
  run(mount->write_file(log_path, "1\tall_1_1_0\tfirst\n"));
  rename_part("tmp_insert_all_1_1_0", "all_1_1_0");
  const Files expected = fixture.read_tree(*mount, make_table_path(""));
  run(mount->write_file(log_path, "1\tall_2_2_0\tsecond\n", /*is_append=*/true));
  publish_file(make_table_path("mutation_3.txt"), "commands: (DROP COLUMN a)\n");
  fixture.time.run_for(1s);

  load_table();

  EXPECT_EQ(fixture.read_tree(*mount, make_table_path("")), expected);
}

TEST_F(ClickHousePolicyTest, TtlMutationWaitsOnlyForTheDefinitionWithTheFirstTtl) {
  const std::string mutation = "commands: (MATERIALIZE TTL)\n";
  publish_file(make_database_path("t.sql"), make_definition("`TTL`"), RenameMode::replace);
  publish_file(make_table_path("mutation_1.txt"), mutation);
  commit_other_change();
  EXPECT_THAT(list_refs(), IsEmpty());

  publish_file(make_database_path("t.sql"), make_definition("a Date TTL a"), RenameMode::replace);
  EXPECT_THAT(list_refs(), ElementsAre("mutation_1.txt"));

  publish_file(make_table_path("mutation_2.txt"), mutation);
  EXPECT_THAT(list_refs(), ElementsAre("mutation_1.txt", "mutation_2.txt"));
}

TEST_F(ClickHousePolicyTest, LoadOfTableRemovesThePartsOfRemovedCoveringPart) {
  for (const std::string name : {"all_1_1_0", "all_2_2_0"}) {
    stage_part("tmp_insert_" + name);
    rename_part("tmp_insert_" + name, name);
  }
  stage_part("tmp_empty_all_1_1_1", 0);
  rename_part("tmp_empty_all_1_1_1", "all_1_1_1");
  rename_part("all_1_1_1", "delete_tmp_all_1_1_1");
  load_table();
  fixture.time.run_for(1s);
  EXPECT_THAT(list_refs(), ElementsAre("all_2_2_0"));
}

TEST_F(ClickHousePolicyTest, OldWriterKeepsItsDatabaseAndItsPrivateTable) {
  const MountedMember& successor = fixture.start_mount("successor", {{"writer"}});
  ASSERT_TRUE(fixture.time.run(successor.process.member->promote("writer", "*")));
  mount->file_system->refresh_access();

  EXPECT_THAT(fixture.read_tree(*mount, make_database_path("")), IsEmpty());
  publish_file(make_database_path("t.sql"),
               make_definition("a", "b10b9001-0000-4000-8000-000000000001"));
  commit_other_change();
}

TEST_F(ClickHousePolicyTest, DatabaseIsNotRemovedUnderAnOwnTable) {
  constexpr std::string_view kUuid = "b10b9001-0000-4000-8000-00000000000d";
  const auto begin_drop = [this] {
    bool is_allowed = false;
    update_disk([&](TableSwaps& swaps) { is_allowed = swaps.begin_database_drop("d"); });
    return is_allowed;
  };
  mount = &fixture.start_mount("successor", {{"writer"}});
  run(mount->make_directories(".clickhouse/metadata"));
  run(mount->make_directories(make_store_path(kUuid, "")));
  publish_file(".clickhouse/metadata/d.sql",
               fmt::format("ATTACH DATABASE _ UUID '{}'\nENGINE = Atomic\n", kUuid));
  ASSERT_TRUE(begin_drop());
  const std::string path = make_store_path(kUuid, "own.sql");
  run(mount->write_file(path + ".tmp",
                        make_definition("a", "cccccccc-0000-4000-8000-000000000000")));
  EXPECT_EQ(fixture.time.run(mount->rename_path(path + ".tmp", path)), make_errno(EBUSY));
  update_disk(&TableSwaps::end_database_drop);

  ASSERT_TRUE(fixture.time.run(mount->process.member->promote("writer", "*")));

  EXPECT_FALSE(begin_drop());
  // As a CREATE DATABASE does that has failed to load the promoted table.
  run(mount->remove_path(".clickhouse/metadata/d.sql"));
  update_disk([](TableSwaps& swaps) { EXPECT_EQ(swaps.find_own_uuid({"d", "t"}), kTableUuid); });
}

TEST_F(ClickHousePolicyTest, NewInsertIsRefusedOnlyDuringAnOutage) {
  const std::string path = make_table_path("tmp_insert_all_1_1_0");
  fixture.bucket.add_fault({.duration = 40s});
  for (const Duration delay : {14s, 24s}) {
    fixture.time.run_for(delay);
    EXPECT_EQ(fixture.time.run(mount->make_directories(path)), make_errno(EAGAIN));
  }
  fixture.time.run_for(5s);
  run(mount->make_directories(path));
}

TEST_F(ClickHousePolicyTest, UnchangedLogSizesAwaitNoCommitAndTheNextOpenProbes) {
  const auto save_sizes = [&] {
    run(mount->write_file(make_table_path("tmp_sizes.json"), "{}"));
    run(mount->rename_path(make_table_path("tmp_sizes.json"), make_table_path("sizes.json")));
  };
  run(mount->write_file(make_table_path("data.bin"), "rows"));
  save_sizes();
  const Inode file = fixture.time.run(mount->find_path(make_table_path("data.bin"))).value().inode;
  const auto open_data_file = [&] {
    return fixture.time.run(mount->file_system->open_node(file, OpenMode::write, mount->thread));
  };
  ASSERT_TRUE(open_data_file());

  fixture.bucket.add_fault({.duration = 40s});
  save_sizes();
  EXPECT_EQ(open_data_file().error_or(0), EAGAIN);
}

TEST_F(ClickHousePolicyTest, PoolTableFollowsRenamesAndTheDrop) {
  stage_part("tmp_insert_all_1_1_0");
  rename_part("tmp_insert_all_1_1_0", "all_1_1_0");
  run(mount->rename_path(make_database_path("t.sql"), make_database_path("a%20b.sql")));
  run(mount->rename_path(".clickhouse/metadata/d.sql", ".clickhouse/metadata/e.sql"));
  crash_and_restart();
  EXPECT_THAT(list_refs("e.a b"), ElementsAre("all_1_1_0"));
  EXPECT_EQ(fixture.get_status(mount->process).table_count, 2);

  load_table();
  run(mount->make_directories(".clickhouse/metadata_dropped"));
  run(mount->rename_path(make_database_path("a%20b.sql"), ".clickhouse/metadata_dropped/x.sql"));
  EXPECT_EQ(fixture.get_status(mount->process).table_count, 1);
  run(mount->rename_path(".clickhouse/metadata_dropped/x.sql", make_database_path("t.sql")));
  EXPECT_THAT(list_refs("e.t"), ElementsAre("all_1_1_0"));
}

TEST_F(ClickHousePolicyTest, RestoredTableGetsAnotherUuidIfItsOwnIsInUse) {
  stage_part("tmp_insert_all_1_1_0");
  Member& member = *mount->process.member;
  ASSERT_TRUE(fixture.time.run(member.create_snapshot("s", "d.t", "")));
  rename_part("tmp_insert_all_1_1_0", "all_5_5_0");
  run(mount->rename_path(make_database_path("t.sql"), make_database_path("u.sql")));
  ASSERT_TRUE(fixture.time.run(member.restore_snapshot("s", {})));
  fixture.time.run_for(1s);
  crash_and_restart();

  const Files definitions = fixture.read_tree(*mount, make_database_path(""));
  const std::string uuid = classify_definition(definitions.at("t.sql")).uuid;
  EXPECT_EQ(definitions,
            (Files{{"t.sql", make_definition("a", uuid)}, {"u.sql", make_definition("a")}}));
  EXPECT_TRUE(fixture.read_tree(*mount, make_store_path(uuid, "")).contains("all_1_1_0"));
  EXPECT_FALSE(fixture.read_tree(*mount, make_table_path("")).contains("all_1_1_0"));
}

TEST_F(ClickHousePolicyTest, PartsCannotChangeUntilClickHouseHasLoadedTheTable) {
  stage_part("tmp_insert_all_1_1_0");
  rename_part("tmp_insert_all_1_1_0", "all_1_1_0");
  fixture.time.run_for(1s);
  crash_and_restart();

  EXPECT_EQ(fixture.time.run(mount->make_directories(make_table_path("tmp_insert_all_1_1_0"))),
            make_errno(EROFS));
  EXPECT_EQ(fixture.time.run(mount->rename_path(make_table_path("all_1_1_0"),
                                                make_table_path("delete_tmp_all_1_1_0"))),
            make_errno(EROFS));
  load_table();
  stage_part("tmp_insert_all_2_2_0");
  EXPECT_THAT(list_refs(), ElementsAre("all_1_1_0", "tmp_insert_all_2_2_0"));
}

TEST_F(ClickHousePolicyTest, LocalDefinitionsAreNotCommitted) {
  const std::uint64_t part_count = fixture.get_status(mount->process).part_count;
  publish_file(make_database_path("view.sql"),
               make_definition("a", "b10b9001-0000-4000-8000-000000000001"));
  publish_file(".clickhouse/metadata/system.sql", "ATTACH DATABASE _\n");
  fixture.time.run_for(1s);
  EXPECT_EQ(fixture.get_status(mount->process).part_count, part_count);
}

TEST_F(ClickHousePolicyTest, PromotedMemberGetsTheDefinitionAndRecoversInserts) {
  MountedMember& successor = fixture.start_mount("successor", {{"writer", "d.t"}});
  stage_part("tmp_insert_all_1_1_0");
  rename_part("tmp_insert_all_1_1_0", "all_1_1_0");
  std::exchange(mount, &successor)->process.kill();
  fixture.time.run_for(40s);
  ASSERT_FALSE(fixture.time.run(mount->find_path(".clickhouse/metadata/d.sql")));

  ASSERT_TRUE(fixture.time.run(mount->process.member->promote("writer", "d.t")));
  ASSERT_TRUE(fixture.time.run(mount->file_system->recover_tables()));

  EXPECT_THAT(list_refs(), ElementsAre("all_1_1_0"));
  const std::string uuid =
      classify_definition(fixture.read_tree(*mount, ".clickhouse/metadata").at("d.sql")).uuid;
  EXPECT_EQ(fixture.read_tree(*mount, make_store_path(uuid, "")),
            (Files{{"t.sql", make_definition("a")}}));
}

}  // namespace
}  // namespace blobpool::clickhouse
