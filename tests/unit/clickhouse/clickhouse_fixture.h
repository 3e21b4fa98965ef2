#pragma once

#include "clickhouse/disk/clickhouse_policy.h"
#include "mount_support/file_system_fixture.h"

namespace blobpool::clickhouse {

using emulator::FaultKind;
using filesystem::FileSystemFixture;
using filesystem::MountedMember;
using filesystem::OpenMode;
using filesystem::RenameMode;
using testing::Files;

inline constexpr std::string_view kDatabaseUuid = "aaaaaaaa-0000-4000-8000-000000000000";
inline constexpr std::string_view kTableUuid = "bbbbbbbb-0000-4000-8000-000000000000";

inline std::string make_store_path(std::string_view uuid, std::string_view name) {
  return fmt::format(".clickhouse/store/{:.3}/{}{}{}", uuid, uuid, name.empty() ? "" : "/", name);
}
inline std::string make_table_path(std::string_view name) {
  return make_store_path(kTableUuid, name);
}
inline std::string make_database_path(std::string_view name) {
  return make_store_path(kDatabaseUuid, name);
}

inline std::string make_definition(std::string_view columns, std::string_view uuid = kTableUuid) {
  return fmt::format("ATTACH TABLE _ UUID '{}'\n({})\nENGINE = MergeTree\nORDER BY a\n", uuid,
                     columns);
}

/// A writer with ClickHouse's empty table `d.t`.
struct ClickHouseFixture {
  ClickHouseFixture() {
    run(mount->make_directories(".clickhouse/metadata"));
    run(mount->make_directories(make_database_path("")));
    publish_file(".clickhouse/metadata/d.sql",
                 fmt::format("ATTACH DATABASE _ UUID '{}'\nENGINE = Atomic\n", kDatabaseUuid));
    run(mount->write_directory(make_table_path(""), {{"format_version.txt", "1"}}));
    publish_file(make_database_path("t.sql"), make_definition("a"));
  }

  void run(Task<FileStatus> call) { ASSERT_EQ(fixture.time.run(std::move(call)), FileStatus()); }

  void publish_file(const std::string& path, std::string text,
                    RenameMode mode = RenameMode::no_replace) {
    run(mount->write_file(path + ".tmp", std::move(text)));
    run(mount->sync_path(path + ".tmp"));
    run(mount->rename_path(path + ".tmp", path, mode));
  }

  void stage_part(const std::string& name, int row_count = 100) {
    run(mount->write_directory(make_table_path(name), {{"checksums.txt", name},
                                                       {"data.bin", std::string(row_count, 'x')},
                                                       {"count.txt", std::to_string(row_count)}}));
    run(mount->sync_path(make_table_path(name)));
  }

  void rename_part(const std::string& old_name, const std::string& name) {
    run(mount->rename_path(make_table_path(old_name), make_table_path(name)));
    run(mount->sync_path(make_table_path(name)));
  }

  void update_disk(const std::function<void(TableSwaps&)>& function) {
    ASSERT_TRUE(fixture.time.run(mount->file_system->call_policy(
        std::string(kClickHouseDisk), [&](filesystem::Policy& policy) {
          function(dynamic_cast<ClickHousePolicy&>(policy).get_table_swaps());
        })));
  }

  void update_records(const std::function<void(TableRecords&)>& function) {
    ASSERT_TRUE(fixture.time.run(mount->file_system->call_policy(
        std::string(kClickHouseDisk), [&](filesystem::Policy& policy) {
          function(dynamic_cast<ClickHousePolicy&>(policy).get_table_records());
        })));
  }

  /// Commits something else, as another thread may at any time.
  void commit_other_change() {
    run(mount->write_file("other", "x", /*is_append=*/true));
    run(mount->sync_path("other"));
  }

  /// Runs ATTACH PARTITION up to the publication of the first of its two parts.
  void start_attach() {
    for (const std::string name : {"1_1_1_0", "1_2_2_0"}) stage_part("detached/" + name);
    commit_other_change();
    for (const std::string name : {"1_1_1_0", "1_2_2_0"})
      rename_part("detached/" + name, "detached/attaching_" + name);
    rename_part("detached/attaching_1_1_1_0", "1_3_3_0");
  }

  void load_table() {
    const Inode version_file =
        fixture.time.run(mount->find_path(make_table_path("format_version.txt"))).value().inode;
    ASSERT_TRUE(fixture.time.run(
        mount->file_system->open_node(version_file, OpenMode::read, mount->thread)));
  }

  void crash_and_restart() {
    mount->process.kill();
    mount = &fixture.start_mount("writer");
  }

  /// Without the two that every table has.
  std::set<std::string> list_refs(const std::string& table = "d.t") {
    std::set<std::string> names = fixture.list_part_names(mount->process, table);
    EXPECT_EQ(names.erase("table.sql") + names.erase("format_version.txt"), 2);
    return names;
  }

  FileSystemFixture fixture{PoolSettings()};
  MountedMember* mount = &fixture.start_mount("writer");
};

}  // namespace blobpool::clickhouse
