#include "gc/index/chunk_filter.h"

#include <gtest/gtest.h>

#include "base/hashing.h"
#include "gc/index/sorter.h"

namespace blobpool::gc {
namespace {

constexpr std::size_t kBlockRecordCount = 256;

struct FilteredShard {
  /// Each hash has two locations if `has_duplicates`.
  FilteredShard(std::size_t hash_count, bool has_duplicates) {
    for (std::size_t index = 0; index < hash_count; ++index) {
      records.push_back({.hash = compute_hash(std::to_string(index)), .count = 1});
      if (has_duplicates) records.push_back({.hash = records.back().hash, .offset = 1, .count = 1});
    }
    records.push_back({.count = 1});  // Shifts the pairs across block boundaries.
    sort_and_combine(records);
    encoded = encode_index_records<ChunkRecord>(records, kBlockRecordCount);
    filter = build_chunk_filter(records, {}, encoded.block_offsets, kBlockRecordCount);
  }

  std::vector<ChunkRecord> records;
  EncodedShard encoded;
  proto::ChunkFilter filter;
};

TEST(ChunkFilterTest, FindsTheBlocksOfEveryRecordOfAHash) {
  for (const std::size_t hash_count : {0, 1, 31, 32, 1000}) {
    const FilteredShard shard(hash_count, true);
    for (const ChunkRecord& record : shard.records) {
      const ByteRange range = find_chunk_blocks(shard.filter, record.hash).value_or({});
      const auto found = decode_index_records<ChunkRecord>(
          shard.encoded.object.get_slice(range.offset, range.length));
      ASSERT_EQ(std::ranges::count(found.value(), record.hash, &ChunkRecord::hash),
                record.hash == Hash() ? 1 : 2);
    }
  }
}

TEST(ChunkFilterTest, TakesUnderTwoBytesPerRecordAndRejectsAlmostEveryOtherHash) {
  const FilteredShard shard(CollectorTuning().shard_record_count, false);
  EXPECT_LT(shard.filter.SpaceUsedLong(), 2 * shard.records.size());
  int match_count = 0;
  for (int index = 0; index < 200'000; ++index) {
    if (find_chunk_blocks(shard.filter, compute_hash(fmt::format("absent {}", index))))
      ++match_count;
  }
  EXPECT_LT(match_count, 50);  // 24 are expected.
}

TEST(IndexBlockTest, RefusesTruncatedAndDamagedBlocks) {
  const FilteredShard shard(10, false);
  const Bytes& object = shard.encoded.object;
  for (std::size_t size = 1; size < object.size(); ++size) {
    std::string damaged(object.get_view());
    damaged[size] ^= 1;
    EXPECT_FALSE(decode_index_records<ChunkRecord>(Bytes(damaged)));
    EXPECT_FALSE(decode_index_records<ChunkRecord>(object.get_slice(0, size)));
  }
}

}  // namespace
}  // namespace blobpool::gc
