// The result of a mutation is committed before its rename, if it is complete.

#include "clickhouse_fixture.h"

namespace blobpool::clickhouse {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Not;

Files make_result_files() {
  return {{"checksums.txt", "checksums"},
          {"columns.txt", "columns"},
          {"columns_substreams.txt", "substreams"},
          {"default_compression_codec.txt", "codec"},
          {"metadata_version.txt", "0"},
          {"count.txt", "10"},
          {"data.bin", "rows"}};
}

struct MutationFixture : ClickHouseFixture {
  MutationFixture() {
    for (const std::string name : {"1_1_1_0", "2_2_2_0"}) {
      stage_part("tmp_insert_" + name);
      rename_part("tmp_insert_" + name, name);
    }
    publish_file(make_table_path("mutation_3.txt"), "commands: DELETE WHERE a");
  }

  void stage_result(const std::string& name, const Files& files = make_result_files()) {
    run(mount->write_directory(make_table_path(name), files));
    run(mount->sync_path(make_table_path(name)));
  }
};

TEST(MutationCommitTest, ResultIsDurableBeforeItsRename) {
  for (const std::string prefix : {"tmp_mut_", "tmp_empty_"}) {
    SCOPED_TRACE(prefix);
    MutationFixture writer;
    for (const std::string name : {"1_1_1_0_3", "2_2_2_0_3"}) {
      writer.stage_result(prefix + name);
      const TimePoint start_time = writer.fixture.time.get_time();
      writer.rename_part(prefix + name, name);
      EXPECT_EQ(writer.fixture.time.get_time(), start_time);
    }
    writer.crash_and_restart();
    EXPECT_THAT(writer.list_refs(), ::testing::IsSupersetOf({"1_1_1_0_3", "2_2_2_0_3"}));
    EXPECT_EQ(writer.fixture.read_tree(*writer.mount, make_table_path("2_2_2_0_3")),
              make_result_files());
  }
}

TEST(MutationCommitTest, ResultWithAnUnfinishedFileIsNotCommitted) {
  std::vector<Files> results;
  for (const std::string name : {"checksums.txt", "columns.txt", "columns_substreams.txt",
                                 "default_compression_codec.txt", "metadata_version.txt"}) {
    for (const std::size_t size : {0UZ, 4 * kKiB})
      results.emplace_back(make_result_files())[name] = std::string(size, 'x');
    if (name != "columns_substreams.txt") results.emplace_back(make_result_files()).erase(name);
  }
  for (const auto& [index, files] : std::views::enumerate(results)) {
    MutationFixture writer;
    writer.stage_result("tmp_mut_1_1_1_0_3", files);
    writer.commit_other_change();
    writer.crash_and_restart();
    EXPECT_THAT(writer.list_refs(), ElementsAre("1_1_1_0", "2_2_2_0", "mutation_3.txt")) << index;
  }
}

TEST(MutationCommitTest, RecoveryDropsAResultWhoseSourceIsGone) {
  MutationFixture writer;
  writer.stage_result("tmp_mut_2_2_2_0_3");
  writer.stage_part("tmp_empty_2_2_2_1", 0);
  writer.rename_part("tmp_empty_2_2_2_1", "2_2_2_1");
  ASSERT_THAT(writer.list_refs(), Contains("tmp_mut_2_2_2_0_3"));
  writer.crash_and_restart();
  EXPECT_THAT(writer.list_refs(), ElementsAre("1_1_1_0", "2_2_2_1", "mutation_3.txt"));
}

TEST(MutationCommitTest, ResultOfASchemaChangeIsNotCommittedBeforeItsDefinition) {
  MutationFixture writer;
  writer.publish_file(make_table_path("mutation_4.txt"), "commands: (DROP COLUMN a)");
  ASSERT_THAT(writer.list_refs(), Not(Contains("mutation_4.txt")));
  writer.stage_result("tmp_mut_1_1_1_0_4");
  writer.commit_other_change();
  writer.crash_and_restart();
  EXPECT_THAT(writer.list_refs(), ElementsAre("1_1_1_0", "2_2_2_0", "mutation_3.txt"));
}

TEST(MutationCommitTest, LastResultCommitsTheClones) {
  MutationFixture writer;
  writer.stage_result("tmp_mut_2_2_2_0_3");
  writer.stage_part("tmp_clone_1_1_1_0_3");
  writer.rename_part("tmp_clone_1_1_1_0_3", "1_1_1_0_3");
  writer.rename_part("tmp_mut_2_2_2_0_3", "2_2_2_0_3");
  EXPECT_THAT(writer.list_refs(), ElementsAre("1_1_1_0_3", "2_2_2_0_3", "mutation_3.txt"));
}

}  // namespace
}  // namespace blobpool::clickhouse
