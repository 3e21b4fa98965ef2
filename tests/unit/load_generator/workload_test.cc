#include "load_generator/workload.h"

#include <gmock/gmock.h>

#include "load_generator/measurements.h"
#include "load_generator/part_registry.h"

namespace blobpool::bench {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

TEST(WorkloadTest, IngestOffersTwoGigabytesPerSecondToZipfTables) {
  const Workload& workload = get_workloads().at("ingest");
  PartPlanner planner(workload, 4, 1);
  constexpr int kPartCount = 10'000;
  double total_size = 0;
  std::map<std::size_t, double> part_counts;
  for (int index = 0; index < kPartCount; ++index) {
    const PlannedPart part = planner.plan_next_part();
    total_size += static_cast<double>(part.size);
    ++part_counts[part.table_index];
  }
  EXPECT_NEAR(total_size / kPartCount * workload.part_rate, 2e9, 0.02e9);
  EXPECT_NEAR(part_counts[0] / part_counts[1], 2, 0.3);
}

TEST(PartContentTest, FilesSumToThePartSize) {
  for (const PartContent content : {PartContent{1, 2, 10}, PartContent{2, 44'000, 10},
                                    PartContent{3, 326'000'000, 265}, PartContent{4, 5, 1}}) {
    const std::vector<GeneratedFile> files = content.list_files();
    EXPECT_EQ(files.size(), content.file_count);
    EXPECT_EQ(std::ranges::fold_left(files | std::views::transform(&GeneratedFile::size), 0UL,
                                     std::plus()),
              content.size);
  }
}

TEST(PartContentTest, VerificationDetectsOtherOffsetSeedAndLength) {
  const GeneratedFile file{.size = kMiB, .seed = 1};
  const ByteRange range{200'000, 400'000};
  const ByteChain content = file.generate_range({0, kMiB}).get_slice(range.offset, range.length);
  EXPECT_TRUE(file.has_content(range, content));
  EXPECT_FALSE(file.has_content({range.offset + 1, range.length}, content));
  EXPECT_FALSE(file.has_content(range, content.get_slice(0, range.length - 1)));
  EXPECT_FALSE((GeneratedFile{.size = kMiB, .seed = 2}.has_content(range, content)));
}

TEST(PartRegistryTest, OnlyWritesWithUnknownOutcomeMayGoEitherWay) {
  PartRegistry registry;
  for (const char* position : {"acknowledged", ""}) {
    registry.record_insert_sent(
        std::make_shared<TrackedPart>(0, PartName{"t"}, PartContent{.size = 10}, position));
  }
  EXPECT_THAT(registry.find_contradictions({{"t", 1, 10}}, 0), IsEmpty());
  EXPECT_THAT(registry.find_contradictions({{"t", 2, 20}, {"other", 1, 1}}, 0), IsEmpty());
  EXPECT_THAT(registry.find_contradictions({}, 1), IsEmpty());
  EXPECT_THAT(registry.find_contradictions({}, std::nullopt), SizeIs(1));
  EXPECT_THAT(registry.find_contradictions({{"t", 3, 30}}, 0), SizeIs(1));
  EXPECT_THAT(registry.find_contradictions({{"t", 1, 9}}, 0), SizeIs(1));
}

TEST(LatencySummaryTest, UsesTheNearestRank) {
  std::vector<Duration> samples;
  for (int value = 200; value > 0; --value) samples.emplace_back(value * 1ms);
  EXPECT_THAT(summarize_latencies(samples), ::testing::FieldsAre(200, 100, 180, 198, 200));
}

}  // namespace
}  // namespace blobpool::bench
