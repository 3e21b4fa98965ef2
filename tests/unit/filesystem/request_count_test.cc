// The requests and round trips that calls cost, in virtual time.

#include "file_system_fixture.h"

namespace blobpool::filesystem {
namespace {

struct RequestCountTest : ::testing::Test {
  /// Each column also has a small file.
  void publish_part(int column_count, std::size_t column_size) {
    Files files;
    for (int index = 0; index < column_count; ++index) {
      files[fmt::format("c{}.bin", index)] = make_random_text(index, column_size);
      files[fmt::format("c{}.mrk", index)] = make_random_text(1000 + index, 150);
    }
    ASSERT_TRUE(fixture.time.run(writer.write_directory("t/tmp_p", files)));
    ASSERT_TRUE(fixture.time.run(writer.rename_path("t/tmp_p", "t/p")));
  }

  MountedMember& start_reader() {
    fixture.time.run_for(10s);
    MountedMember& reader = fixture.start_mount("reader", {{"writer"}});
    EXPECT_TRUE(fixture.time.run(reader.find_path("t/p/c0.bin")));
    return reader;
  }

  /// Returns true if the read had to wait.
  bool read_range(MountedMember& reader, const std::string& name, std::uint64_t offset) {
    const TimePoint start_time = fixture.time.get_time();
    const Inode inode = fixture.time.run(reader.find_path("t/p/" + name)).value().inode;
    EXPECT_TRUE(fixture.time.run(reader.file_system->read_file(inode, {offset, 128 * kKiB})));
    return fixture.time.get_time() > start_time;
  }

  FileSystemFixture fixture{PoolSettings()};
  MountedMember& writer = fixture.start_mount("writer");
};

TEST_F(RequestCountTest, WidePartTakesFewBlobsAndItsSmallFilesComeWithTheManifest) {
  publish_part(100, 390'000);
  EXPECT_LE(fixture.get_status(writer.process).statistics.blobs.uploaded_blob_count, 5);

  MountedMember& reader = start_reader();
  for (int index = 0; index < 100; ++index)
    EXPECT_FALSE(read_range(reader, fmt::format("c{}.mrk", index), 0));
}

TEST_F(RequestCountTest, ReadOfAQuarterOfTheColumnsPrefetchesTheOthers) {
  publish_part(12, 3 * kMiB);
  MountedMember& reader = start_reader();
  for (int index = 0; index < 12; ++index) {
    EXPECT_EQ(read_range(reader, fmt::format("c{}.bin", index), 1'400'000), index < 3);
    fixture.time.run_for(500ms);
  }
}

TEST_F(RequestCountTest, InterleavedScansOfOneFileAreBothReadAhead) {
  constexpr std::uint64_t kScanSize = 32 * kMiB;
  publish_part(1, 2 * kScanSize);
  MountedMember& reader = start_reader();
  int wait_count = 0;
  for (std::uint64_t offset = 0; offset < kScanSize; offset += 128 * kKiB) {
    for (const std::uint64_t start : {0UL, kScanSize})
      wait_count += read_range(reader, "c0.bin", start + offset) ? 1 : 0;
  }
  EXPECT_LE(wait_count, 12);
  EXPECT_EQ(fixture.get_status(reader.process).statistics.blobs.read_bytes, 2 * kScanSize);
}

}  // namespace
}  // namespace blobpool::filesystem
