#include "mount_support/file_system_fixture.h"

namespace blobpool::filesystem {
namespace {

// A reader of a snapshot pins no blob, so after the erasure only a cache can serve its reads.
TEST(MountErasureTest, ErasureEvictsTheUnreadReadAhead) {
  FileSystemFixture fixture{PoolSettings{.gc_grace = 1s}};
  MountedMember& mount = fixture.start_mount("writer");
  Member& member = *mount.process.member;
  auto& time = fixture.time;
  ASSERT_TRUE(time.run(mount.write_directory("t/tmp_p", {{"data", make_random_text(1, kMiB)}})));
  ASSERT_TRUE(time.run(mount.rename_path("t/tmp_p", "t/p")));
  ASSERT_TRUE(time.run(member.create_snapshot("nightly", "", "")));
  const auto reader = time.run(member.open_part("t", "p", {.snapshot = "nightly"})).value();
  ASSERT_TRUE(time.run(reader->read_range("data", {0, kKiB})));
  ASSERT_TRUE(time.run(mount.rename_path("t/p", "t/delete_tmp_p")));
  ASSERT_TRUE(time.run(mount.remove_path("t/delete_tmp_p/data")));
  ASSERT_TRUE(time.run(mount.remove_path("t/delete_tmp_p")));
  ASSERT_TRUE(time.run(mount.sync_path("t")));
  ASSERT_TRUE(time.run(member.delete_snapshot("nightly", "")));
  ASSERT_TRUE(time.run(reader->read_range("data", {kKiB, kKiB})));

  Maintenance* maintenance = time.run(member.get_maintenance()).value();
  const auto result = time.run(maintenance->collect_garbage({.is_erasure = true}));
  ASSERT_TRUE(result) << format_as(result.error());

  EXPECT_TRUE(
      has_error(time.run(reader->read_range("data", {2 * kKiB, kKiB})), ErrorCode::not_found));
}

}  // namespace
}  // namespace blobpool::filesystem
