#include "member_test_support.h"
#include "support/log_limits.h"

namespace blobpool {
namespace {

TEST(CompactionTest, HeadStaysSmallAndRestartLoadsEveryRef) {
  MemberFixture fixture;
  fixture.tuning.log_limits = make_small_log_limits(64);
  auto& writer = fixture.start_live_member("writer");
  const auto staged = stage_content(fixture, writer, "a");
  std::set<std::string> expected_names;
  SeededRandomGenerator random(1);
  for (int round = 0; round < 300; ++round) {
    std::vector<Operation> operations;
    for (std::uint64_t count = 1 + random.generate_below(40); count > 0; --count) {
      const std::string name = std::to_string(random.generate_below(1000));
      if (expected_names.insert(name).second) {
        operations.emplace_back(InsertOperation{"t", name, staged});
      } else {
        operations.emplace_back(DropOperation{"t", name});
        expected_names.erase(name);
      }
    }
    ASSERT_TRUE(fixture.commit(writer, operations));
  }
  fixture.time.run_for(10s);
  const Head head = read_member_head(fixture, "writer").head;
  EXPECT_GT(head.checkpoint.ref_count, 300);
  EXPECT_LT(encode_head(head).size(), 8 * kKiB);

  writer.kill();
  EXPECT_EQ(fixture.list_part_names(fixture.start_live_member("writer"), "t"), expected_names);
}

TEST(CompactionTest, WriteThatOutlastsTheGraceWindowCommits) {
  MemberFixture fixture({.gc_grace = 1s});
  auto& writer = fixture.start_live_member("writer");
  const auto staged = stage_content(fixture, writer, "a");
  collect_garbage(fixture, writer, 8);
  ASSERT_TRUE(fixture.commit(writer, {InsertOperation{"t", "p", staged}}));
  writer.kill();
  EXPECT_EQ(fixture.read_part(fixture.start_live_member("writer"), "t", "p"), make_files("a"));
}

}  // namespace
}  // namespace blobpool
