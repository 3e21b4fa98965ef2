#include <ranges>

#include "blobpool/names.h"
#include "member_test_support.h"

namespace blobpool {
namespace {

using ::testing::Contains;
using ::testing::Not;
using ::testing::SizeIs;
using Process = MemberFixture::Process;

constexpr Duration kInterval = 20s;
constexpr int kRetainedCount = 3;
constexpr Duration kRetention = kRetainedCount * kInterval;

struct SnapshotScheduleTest : ::testing::Test {
  Process& start_writer() {
    return fixture.start_process({.name = "writer",
                                  .is_gc_enabled = false,
                                  .snapshot_interval = kInterval,
                                  .snapshot_retention = kRetention});
  }

  void SetUp() override {
    ASSERT_TRUE(fixture.time.run(writer.member->wait_until_live(1min)));
    ASSERT_TRUE(fixture.insert_part(writer, "t", "p", make_files("a")));
  }

  std::vector<std::string> list_names(const Process& process) {
    return fixture.time.run(process.member->list_snapshots()).value() |
           std::views::transform(&SnapshotInfo::name) | std::ranges::to<std::vector>();
  }

  MemberFixture fixture;
  Process& writer = start_writer();
};

TEST_F(SnapshotScheduleTest, OnlyScheduledSnapshotsExpire) {
  ASSERT_TRUE(fixture.time.run(writer.member->create_snapshot("auto-20000101T000000Z", "", "")));
  EXPECT_TRUE(
      has_error(fixture.time.run(writer.member->create_snapshot(".auto-20000101T000000Z", "", "")),
                ErrorCode::invalid_argument));
  fixture.time.run_for(3 * kRetention);
  EXPECT_THAT(list_names(writer).size() - 1, ::testing::AnyOf(kRetainedCount, kRetainedCount + 1));

  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"t", "p"}}));
  fixture.time.run_for(kRetention + kInterval);
  EXPECT_THAT(list_names(writer), ElementsAre("auto-20000101T000000Z"));
  EXPECT_FALSE(fixture.get_status(writer).snapshot_error);
}

TEST_F(SnapshotScheduleTest, ExpiredSnapshotsOutlastALongDowntime) {
  fixture.time.run_for(2 * kInterval);
  const std::vector<std::string> names = list_names(writer);
  ASSERT_THAT(names, Not(IsEmpty()));
  writer.kill();
  fixture.time.run_for(10 * kRetention);

  const Process& successor = start_writer();
  fixture.time.run_for(kInterval / 2);
  EXPECT_THAT(list_names(successor), Contains(names.back()));
  EXPECT_GT(list_names(successor).back(), names.back());
  fixture.time.run_for(kRetention + kInterval);
  EXPECT_THAT(list_names(successor), Not(Contains(names.back())));
}

TEST_F(SnapshotScheduleTest, SnapshotKeepsBothContentsOfAConflictedPart) {
  const Process& other = fixture.start_live_member("other");
  ASSERT_TRUE(fixture.insert_part(other, "t", "p", make_files("b")));
  ASSERT_TRUE(fixture.time.run(writer.member->set_follow_rules({{"other"}})));
  fixture.time.run_for(2 * kInterval);
  ASSERT_EQ(fixture.get_status(writer).conflicted_part_count, 1);
  EXPECT_FALSE(fixture.get_status(writer).snapshot_error);
  const std::string name = list_names(writer).back();
  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"t", "p"}}));
  ASSERT_TRUE(fixture.commit(other, {DropOperation{"t", "p"}}));
  fixture.time.run_for(3s);

  const auto read_part = [&](const std::string& origin) {
    return fixture.time.run(
        testing::read_part(*writer.member, "t", "p", {.origin = origin, .snapshot = name}));
  };
  EXPECT_TRUE(has_error(read_part(""), ErrorCode::conflict));
  EXPECT_EQ(read_part("writer"), make_files("a"));
  EXPECT_EQ(read_part("other"), make_files("b"));
  EXPECT_TRUE(has_error(fixture.time.run(writer.member->restore_snapshot(
                            name, "", {.table = "t", .to_table = "copy"})),
                        ErrorCode::conflict));
  EXPECT_THAT(fixture.time
                  .run(writer.member->restore_snapshot(
                      name, "", {.table = "t", .to_table = "copy", .origin = "other"}))
                  .value()
                  .tables,
              SizeIs(1));
  EXPECT_EQ(fixture.read_part(writer, "copy", "p"), make_files("b"));
  fixture.time.run_for(2 * kRetention);
  EXPECT_THAT(list_names(writer), Not(Contains(name)));
}

TEST(SnapshotOriginTest, CopyOmitsTheOtherDefinitionsPartsAfterBothWritersAreReplaced) {
  MemberFixture fixture;
  const auto parse_table_id = [](std::string_view, const PartInfo& part) {
    return TableIdentity{"equal_id", part.name == "definition"};
  };
  const Process& spare = fixture.start_process({.name = "spare",
                                                .is_gc_enabled = false,
                                                .snapshot_interval = kInterval,
                                                .snapshot_retention = kRetention,
                                                .parse_table_id = parse_table_id});
  ASSERT_TRUE(fixture.time.run(spare.member->wait_until_live(1min)));
  for (const std::string name : {"first", "second"}) {
    const Process& writer = fixture.start_live_member(name);
    ASSERT_TRUE(fixture.insert_part(writer, "t", "definition", make_files(name)));
    ASSERT_TRUE(fixture.insert_part(writer, "t", name, make_files(name)));
  }
  for (const char* name : {"first", "second"})
    ASSERT_TRUE(fixture.time.run(spare.member->promote(name, "*")));
  fixture.time.run_for(2 * kInterval);

  const std::string snapshot = fixture.time.run(spare.member->list_snapshots())->back().name;
  ASSERT_TRUE(fixture.time.run(spare.member->restore_snapshot(
      snapshot, "", {.table = "t", .to_table = "copy", .origin = "second"})));
  EXPECT_THAT(fixture.list_part_names(spare, "copy"), ElementsAre("definition", "second"));
}

TEST(SnapshotOptionsTest, IncompleteOrContradictoryScheduleIsRefused) {
  for (const MemberOptions& options : std::vector<MemberOptions>{
           {.name = "m", .snapshot_interval = 1h},
           {.name = "m", .snapshot_retention = 1h},
           {.name = "m", .snapshot_interval = 0s, .snapshot_retention = 1h},
           {.name = "m", .snapshot_interval = 2h, .snapshot_retention = 1h}}) {
    EXPECT_TRUE(has_error(check_member_options(options), ErrorCode::invalid_argument));
  }
}

}  // namespace
}  // namespace blobpool
