#include <filesystem>
#include <fstream>

#include "format/envelope.h"
#include "member_test_support.h"

namespace blobpool {
namespace {

/// A pool of format version 1 whose members were killed (tools/format_fixture.py), at its original
/// location and with its original timestamps.
struct MigrationTest : ::testing::Test {
  void SetUp() override {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(POOL_DIRECTORY)) {
      if (entry.is_directory()) continue;
      std::ifstream file(entry.path(), std::ios::binary);
      const Bytes body(std::string(std::istreambuf_iterator<char>(file), {}));
      const WallTime stamp = std::chrono::floor<std::chrono::seconds>(
          std::chrono::file_clock::to_sys(entry.last_write_time()));
      ASSERT_TRUE(
          fixture.bucket.get_objects().put_object(entry.path().lexically_relative(POOL_DIRECTORY),
                                                  {{body.size(), "\"restored\"", stamp}, body}));
    }
  }

  void expect_current_versions() const {
    for (const char* directory : {"pool/", "heads/"}) {
      for (const std::string& key : fixture.bucket.list_keys(directory)) {
        EXPECT_EQ(get_format_version(fixture.bucket.find_body(key).value()), kFormatVersion) << key;
      }
    }
  }

  MemberFixture fixture;
};

TEST_F(MigrationTest, FirstMemberRewritesEveryMutableObjectAndResolvesTheLastBatches) {
  ASSERT_THAT(read_member_head(fixture, "writer").head.carried_blobs, ::testing::SizeIs(2));
  fixture.start_live_member("new");
  expect_current_versions();
  EXPECT_EQ(read_member_head(fixture, "writer").head.verdict.value().kind, VerdictKind::kept);
  EXPECT_EQ(read_member_head(fixture, "late").head.verdict.value().kind, VerdictKind::late_stamp);

  const auto& writer = fixture.start_live_member("writer");
  const auto& late = fixture.start_live_member("late");
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  collect_garbage(fixture, writer, 5);
  EXPECT_THAT(fixture.list_part_names(late, "events"), ElementsAre("renewal", "timely"));
  for (const auto* process : {&writer, &follower}) {
    EXPECT_EQ(fixture.read_part(*process, "events", "carried"), (Files{{"data", "carried"}}));
    EXPECT_EQ(fixture.read_part(*process, "last", "unconfirmed"), (Files{{"data", "unconfirmed"}}));
  }
}

TEST_F(MigrationTest, ConcurrentMigrationsWithLostRepliesConverge) {
  fixture.bucket.add_fault({.kind = FaultKind::lost_reply,
                            .duration = 20s,
                            .probability = 0.2,
                            .applied_probability = 0.5});
  const auto& writer = fixture.start_process({.name = "writer"});
  const auto& late = fixture.start_process({.name = "late"});
  ASSERT_TRUE(fixture.time.run(writer.member->wait_until_live(60s)));
  ASSERT_TRUE(fixture.time.run(late.member->wait_until_live(60s)));
  expect_current_versions();
  EXPECT_THAT(fixture.list_part_names(writer, "last"), ElementsAre("unconfirmed"));
  EXPECT_THAT(fixture.list_part_names(late, "events"), ElementsAre("renewal", "timely"));
}

}  // namespace
}  // namespace blobpool
