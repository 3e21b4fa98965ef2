#include <archive.h>
#include <archive_entry.h>

#include "format/envelope.h"
#include "member_test_support.h"

namespace blobpool {
namespace {

/// A pool of format version 1 whose members were killed (tools/format_fixture.py), at its original
/// location and with its original timestamps.
struct MigrationTest : ::testing::Test {
  void SetUp() override {
    const std::unique_ptr<archive, int (*)(archive*)> reader(archive_read_new(), archive_read_free);
    archive_read_support_filter_xz(reader.get());
    archive_read_support_format_tar(reader.get());
    ASSERT_EQ(archive_read_open_filename(reader.get(), FIXTURES_DIRECTORY "/format_v1_killed/objects.tar.xz", kMiB), ARCHIVE_OK);
    for (archive_entry* entry = nullptr; archive_read_next_header(reader.get(), &entry) == ARCHIVE_OK;) {
      std::string body(archive_entry_size(entry), '\0');
      ASSERT_EQ(archive_read_data(reader.get(), body.data(), body.size()), std::ssize(body));
      const s3::ObjectInfo info{body.size(), "\"restored\"", WallTime(std::chrono::seconds(archive_entry_mtime(entry)))};
      ASSERT_TRUE(fixture.bucket.get_objects().put_object(archive_entry_pathname(entry), {info, Bytes(body)}));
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

TEST_F(MigrationTest, FirstMemberRewritesEveryMutableObjectAndJudgesTheLastBatches) {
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
  fixture.bucket.add_fault(
      {.kind = FaultKind::lost_reply, .duration = 20s, .probability = 0.2, .applied_probability = 0.5});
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
