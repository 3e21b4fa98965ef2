// Kills the process during each call of a series of statements. A part's rows are letters.

#include "clickhouse/disk/part_name.h"
#include "clickhouse_fixture.h"

namespace blobpool::clickhouse {
namespace {

struct StatementCall {
  std::function<Task<FileStatus>(MountedMember&)> run;
  /// The table's rows before and after the call's statement.
  std::string old_rows;
  std::string new_rows;
};

struct Script {
  /// `table_rows` are those of the table afterwards.
  void publish_part(const std::string& prefix, const std::string& name,
                    const std::string& part_rows, const std::string& table_rows) {
    const std::string staging = make_table_path(prefix + name);
    const std::string path = make_table_path(name);
    const std::string old_rows = std::exchange(rows, table_rows);
    const auto add_call = [&](auto run) { calls.emplace_back(run, old_rows, rows); };
    add_call([=](auto& mount) { return mount.write_directory(staging, {{"rows", part_rows}}); });
    add_call([=](auto& mount) { return mount.write_file(staging + "/checksums.txt", name); });
    add_call([=](auto& mount) { return mount.sync_path(staging); });
    add_call([=](auto& mount) { return mount.rename_path(staging, path); });
    add_call([=](auto& mount) { return mount.sync_path(path); });
  }

  void remove_part(const std::string& name) {
    const std::string path = make_table_path("delete_tmp_" + name);
    calls.emplace_back([=](auto& mount) { return mount.rename_path(make_table_path(name), path); },
                       rows, rows);
    for (const char* suffix : {"/rows", "/checksums.txt", ""}) {
      calls.emplace_back([=](auto& mount) { return mount.remove_path(path + suffix); }, rows, rows);
    }
  }

  std::vector<StatementCall> calls;
  std::string rows;
};

/// Returns the rows of the parts that ClickHouse would activate.
std::string read_active_rows(const Files& table) {
  std::map<PartName, std::string> parts;
  for (const auto& [path, content] : table) {
    const std::optional<PartName> name = PartName::parse(path);
    if (name) parts[*name] = table.at(path + "/rows");
    EXPECT_TRUE(!name || table.contains(path + "/checksums.txt"));
  }
  std::string rows;
  for (const auto& [name, part_rows] : parts) {
    const auto is_covering = [&](const auto& other) { return other.first.covers(name); };
    if (std::ranges::count_if(parts, is_covering) == 1) rows += part_rows;
  }
  return rows;
}

TEST(ClickHouseCrashTest, EveryAcknowledgedStatementTakesEffectExactlyOnce) {
  Script script;
  script.publish_part("tmp_insert_", "all_1_1_0", "a", "a");
  script.publish_part("tmp_insert_", "all_2_2_0", "b", "ab");
  script.publish_part("tmp_merge_", "all_1_2_1", "ab", "ab");
  script.remove_part("all_1_1_0");
  script.publish_part("tmp_insert_", "all_3_3_0", "c", "abc");
  script.publish_part("tmp_empty_", "all_1_2_2", "", "c");
  for (const char* name : {"all_1_2_2", "all_1_2_1", "all_2_2_0"}) script.remove_part(name);
  script.publish_part("tmp_insert_", "all_4_4_0", "d", "cd");

  for (const Duration delay : {0ms, 30ms, 150ms}) {
    for (const StatementCall& last_call : script.calls) {
      ClickHouseFixture server;
      for (const StatementCall& call : script.calls) {
        const auto result = FileSystemFixture::start_call(*server.mount, call.run(*server.mount));
        server.fixture.time.run_for(delay);
        if (&call == &last_call) break;
        server.fixture.time.run(result.wait());
        ASSERT_EQ(result.get_value(), FileStatus());
      }
      server.crash_and_restart();

      ASSERT_THAT(read_active_rows(server.fixture.read_tree(*server.mount, make_table_path(""))),
                  ::testing::AnyOf(last_call.old_rows, last_call.new_rows))
          << "call_index=" << &last_call - script.calls.data() << " delay=" << delay;
    }
  }
}

}  // namespace
}  // namespace blobpool::clickhouse
