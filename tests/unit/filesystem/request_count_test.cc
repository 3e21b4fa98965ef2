// The requests and round trips that calls cost, in virtual time.

#include "mount_support/file_system_fixture.h"

namespace blobpool::filesystem {
namespace {

constexpr int kRoundCount = 30;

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

  /// Each client publishes kRoundCount parts, with about `pause` before each.
  void run_clients(int client_count, Duration pause, const std::vector<std::size_t>& file_sizes) {
    const auto run_client = [&](int client) -> Task<FileStatus> {
      Runtime& runtime = writer.process.runtime;
      for (int round = 0; round < kRoundCount; ++round) {
        co_await runtime.sleep_for(runtime.get_random().add_jitter(pause));
        const std::string name = fmt::format("{}-{}", client, round);
        Files files;
        for (const std::size_t size : file_sizes)
          files[fmt::to_string(size)] = make_random_text((client * kRoundCount) + round, size);
        CO_RETURN_IF_ERROR(co_await writer.write_directory("t/tmp_" + name, files));
        CO_RETURN_IF_ERROR(co_await writer.rename_path("t/tmp_" + name, "t/" + name));
      }
      co_return FileStatus();
    };
    ASSERT_TRUE(fixture.time.run(writer.make_directories("t")));
    std::vector<Future<FileStatus>> clients;
    for (int client = 0; client < client_count; ++client)
      clients.push_back(FileSystemFixture::start_call(writer, run_client(client)));
    for (const auto& client : clients) fixture.time.run(client.wait());
  }

  /// Of run_clients(). Without a hedge, a commit takes two PUTs for the head and one for the blob.
  double measure_puts_per_commit(int client_count, Duration pause) {
    const auto get_put_count = [&] {
      return fixture.bucket.get_report().total.get_count(emulator::RequestKind::put);
    };
    const std::uint64_t initial_count = get_put_count();
    run_clients(client_count, pause, {40'000, 16});
    return static_cast<double>(get_put_count() - initial_count) /
           static_cast<double>(
               fixture.get_status(writer.process).statistics.refs.transaction_count);
  }

  MountedMember& start_reader() {
    fixture.time.run_for(10s);
    writer.process.kill();  // Otherwise its cache would answer instead of the store.
    MountedMember& reader = fixture.start_mount("reader", {{"writer"}});
    EXPECT_TRUE(fixture.time.run(reader.find_path("t/p/c0.bin")));
    return reader;
  }

  /// Returns true if the read had to wait.
  bool read_range(MountedMember& reader, const std::string& name, std::uint64_t offset,
                  std::uint64_t length = 128 * kKiB) {
    const TimePoint start_time = fixture.time.get_time();
    const Inode inode = fixture.time.run(reader.find_path("t/p/" + name)).value().inode;
    EXPECT_TRUE(fixture.time.run(reader.file_system->read_file(inode, {offset, length})));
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

TEST_F(RequestCountTest, ClientsThatWriteInALoopShareEachCommitAndItsBlob) {
  constexpr int kClientCount = 16;
  run_clients(kClientCount, 15ms, {16});

  const MemberStatus status = fixture.get_status(writer.process);
  EXPECT_EQ(status.part_count, kClientCount * kRoundCount);
  EXPECT_LT(status.statistics.refs.transaction_count, kRoundCount * 5 / 4);
  EXPECT_LT(status.statistics.blobs.uploaded_blob_count, kRoundCount * 5 / 4);
}

TEST_F(RequestCountTest, SteadyStreamOfIndependentCommitsIsNotHedged) {
  EXPECT_NEAR(measure_puts_per_commit(1, 400ms), 3, 0.4);
}

TEST_F(RequestCountTest, HeadWriteOfAClientInALoopIsHedged) {
  EXPECT_NEAR(measure_puts_per_commit(1, 15ms), 5, 0.4);
}

TEST_F(RequestCountTest, HeadWriteAfterAnIdlePeriodIsHedged) {
  EXPECT_NEAR(measure_puts_per_commit(1, 2200ms), 5, 0.4);
}

TEST_F(RequestCountTest, HeadWriteThatCarriesTheBlobOfManyClientsIsHedged) {
  EXPECT_NEAR(measure_puts_per_commit(16, 15ms), 5, 0.4);
}

TEST_F(RequestCountTest, ReadOfAQuarterOfTheColumnsPrefetchesTheOthers) {
  publish_part(12, 3 * kMiB);
  MountedMember& reader = start_reader();
  for (int index = 0; index < 12; ++index) {
    EXPECT_EQ(read_range(reader, fmt::format("c{}.bin", index), 1'400'000), index < 3);
    fixture.time.run_for(500ms);
  }
}

TEST_F(RequestCountTest, StreamInsideTheReadAheadOfAnotherPrefetchesItsOtherColumns) {
  publish_part(12, 3 * kMiB);
  MountedMember& reader = start_reader();
  for (int index = 0; index < 3; ++index) read_range(reader, fmt::format("c{}.bin", index), 0);
  for (int index = 0; index < 12; ++index) {
    fixture.time.run_for(500ms);
    EXPECT_FALSE(read_range(reader, fmt::format("c{}.bin", index), 2 * kMiB));
  }
}

TEST_F(RequestCountTest, ReadAtOffsetZeroFetchesFourMebibytesInOneRoundTrip) {
  publish_part(1, 8 * kMiB);
  MountedMember& reader = start_reader();
  EXPECT_TRUE(read_range(reader, "c0.bin", 0));
  fixture.time.run_for(500ms);
  EXPECT_EQ(fixture.get_status(reader.process).statistics.store.bytes_received / (256 * kKiB), 16);
  for (const std::uint64_t offset : {kMiB, 2 * kMiB, 3 * kMiB})
    EXPECT_FALSE(read_range(reader, "c0.bin", offset));
}

TEST_F(RequestCountTest, PointReadsFetchOnlyTheirBlocksAndPredictNoColumns) {
  publish_part(8, 4 * kMiB);
  MountedMember& reader = start_reader();
  for (const std::uint64_t offset : {0UL, 2 * kMiB}) {
    for (int index = 0; index < 3; ++index)
      EXPECT_TRUE(read_range(reader, fmt::format("c{}.bin", index), offset, 68 * kKiB));
  }
  fixture.time.run_for(500ms);
  EXPECT_EQ(fixture.get_status(reader.process).statistics.store.bytes_received / (256 * kKiB), 6);
}

TEST_F(RequestCountTest, SecondStreamOfAScanStartsWithTheReadAheadOfTheFirst) {
  publish_part(1, 48 * kMiB);
  MountedMember& reader = start_reader();
  for (std::uint64_t offset = 0; offset < 6 * kMiB; offset += kMiB)
    read_range(reader, "c0.bin", offset, kMiB);
  EXPECT_TRUE(read_range(reader, "c0.bin", 40 * kMiB));
  fixture.time.run_for(500ms);
  EXPECT_FALSE(read_range(reader, "c0.bin", 45 * kMiB, 4 * kKiB));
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
  EXPECT_EQ(fixture.get_status(reader.process).statistics.store.bytes_received / (256 * kKiB),
            2 * kScanSize / (256 * kKiB));
}

}  // namespace
}  // namespace blobpool::filesystem
