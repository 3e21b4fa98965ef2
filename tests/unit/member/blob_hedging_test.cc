// A commit that waits for a slow PUT of a blob, in virtual time.

#include "member_test_support.h"

namespace blobpool {
namespace {

struct BlobHedgingTest : ::testing::Test {
  // With its latency, the PUT ends before the scheduler would repeat it as overdue.
  static constexpr Duration kStallTime = 500ms;

  struct Cost {
    Duration latency;
    std::uint64_t blob_put_count = 0;
  };

  /// Inserts `part_count` parts at once, and stalls the first PUT of a blob.
  Cost measure_stalled_inserts(std::size_t part_count, std::size_t part_size) {
    // The scheduler derives the delay of a hedge from earlier PUTs.
    for (int round = 0; round < 100; ++round) insert_parts(part_count, part_size);
    fixture.time.run_for(2s);
    const auto add_stall = [&](Duration delay, std::optional<std::uint64_t> max_count) {
      return fixture.bucket.add_fault({.kind = emulator::FaultKind::stall,
                                       .max_count = max_count,
                                       .key_prefix = "blobs/",
                                       .operations = {emulator::FaultOperation::put},
                                       .delay = delay});
    };
    add_stall(kStallTime, 1);
    const emulator::FaultId counter = add_stall(1us, std::nullopt);
    const TimePoint start_time = fixture.time.get_time();
    insert_parts(part_count, part_size);
    const Duration latency = fixture.time.get_time() - start_time;
    fixture.time.run_for(2s);
    return {latency, fixture.bucket.get_affected_count(counter)};
  }

  void insert_parts(std::size_t part_count, std::size_t part_size) {
    const auto insert_part = [&](std::size_t /*index*/) -> Task<Status> {
      const std::string name = std::to_string(inserted_count++);
      const Files files{{"data", name + std::string(part_size, 'x')}};
      CO_RETURN_IF_ERROR(co_await testing::insert_part(*writer.member, "t", name, files));
      co_return Status();
    };
    ASSERT_TRUE(
        fixture.time.run(run_in_parallel(writer.runtime, part_count, part_count, insert_part)));
  }

  MemberFixture fixture{{}, 1, {.latency = emulator::LatencyProfile::make_constant(10ms)}};
  MemberFixture::Process& writer = fixture.start_live_member("writer");
  int inserted_count = 0;
};

TEST_F(BlobHedgingTest, PackOfALargePartIsHedged) {
  const Cost cost = measure_stalled_inserts(1, 400'000);
  EXPECT_LT(cost.latency, kStallTime);
  EXPECT_EQ(cost.blob_put_count, 2);
}

TEST_F(BlobHedgingTest, SharedPackThatNoHeadCanCarryIsHedged) {
  const Cost cost = measure_stalled_inserts(20, 44'000);
  EXPECT_LT(cost.latency, kStallTime);
  EXPECT_EQ(cost.blob_put_count, 2);
}

TEST_F(BlobHedgingTest, PackThatAHeadCarriesIsNeitherAwaitedNorHedged) {
  const Cost cost = measure_stalled_inserts(1, 44'000);
  EXPECT_LT(cost.latency, kStallTime);
  EXPECT_EQ(cost.blob_put_count, 1);
}

}  // namespace
}  // namespace blobpool
