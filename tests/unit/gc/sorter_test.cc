#include "gc/index/sorter.h"

#include "base/hashing.h"
#include "support/collector_fixture.h"

namespace blobpool::gc {
namespace {

/// Maps a record's identity to its count and `last_seen`.
using Model = std::map<std::pair<BlobKey, std::uint32_t>, std::pair<std::int32_t, std::uint32_t>>;

void add_to_model(const ManifestRecord& record, Model& model) {
  auto& [count, last_seen] = model[{record.blob, record.offset}];
  count += record.count;
  last_seen = std::max(last_seen, record.last_seen);
}

std::vector<ManifestRecord> generate_records(RandomGenerator& random, std::uint64_t blob_count) {
  std::vector<ManifestRecord> records(random.generate_below(40));
  for (ManifestRecord& record : records) {
    const std::uint64_t blob_index = random.generate_below(blob_count);
    record = ManifestRecord::from_id({{blob_index % 3, compute_hash(std::to_string(blob_index))},
                                      static_cast<std::uint32_t>(random.generate_below(20))},
                                     static_cast<std::int32_t>(random.generate_below(3)) - 1,
                                     random.generate_below(100));
  }
  return records;
}

TEST(SorterTest, AgreesWithAnOrderedMap) {
  CollectorFixture fixture;
  Pool& pool = *fixture.start_collector("sorter").pool;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandomGenerator random(seed);
    const CollectorTuning tuning{.shard_record_count = 1 + random.generate_below(30),
                                 .block_record_count = 1 + random.generate_below(8),
                                 .window_shard_count = 1 + random.generate_below(4),
                                 .sort_buffer_size = random.generate_below(16 * kKiB),
                                 .max_merge_run_count = 2 + random.generate_below(6)};
    Job job(pool, tuning);
    IndexStore store(job, seed % 2 == 0 ? std::optional<Generation>(1) : std::nullopt);
    Sorter<ManifestRecord> sorter(store);
    const std::uint64_t blob_count = 1ULL << random.generate_below(10);
    Model expected;
    ASSERT_TRUE(fixture.time.run(
        run_in_parallel(pool.get_runtime(), random.generate_below(60), 4, [&](std::size_t) {
          std::vector<ManifestRecord> records = generate_records(random, blob_count);
          for (const ManifestRecord& record : records) add_to_model(record, expected);
          return sorter.add_records(std::move(records));
        })));
    EXPECT_GE(sorter.get_record_count(), expected.size());

    Model actual;
    std::optional<ContentKey> next_key = ContentKey();
    ASSERT_TRUE(fixture.time.run(sorter.merge_records(
        [&](KeyRange range, std::vector<ManifestRecord>& window) -> Task<Status> {
          EXPECT_EQ(std::exchange(next_key, range.end), range.first);
          for (const ManifestRecord& record : window) {
            EXPECT_TRUE(range.contains(record.blob));
            EXPECT_EQ(actual.lower_bound({record.blob, record.offset}), actual.end());
            add_to_model(record, actual);
          }
          co_return Status();
        })));
    EXPECT_FALSE(next_key);
    EXPECT_TRUE(actual == expected);
    EXPECT_EQ(sorter.get_record_count(), 0);
  }
  EXPECT_GT(fixture.probe_counts["gc_sorter_extra_pass"], 0);
}

}  // namespace
}  // namespace blobpool::gc
