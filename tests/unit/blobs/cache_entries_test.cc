#include "blobs/cache/cache_entries.h"

#include "blob_fixture.h"

namespace blobpool::testing {
namespace {

constexpr std::uint32_t kEntrySize = 4 * kMiB;
constexpr std::uint32_t kAllBlocks = 0xffff;
constexpr int kEntryCapacity = 100;
constexpr std::uint64_t kCapacity = std::uint64_t{kEntrySize} * kEntryCapacity;

class CacheEntriesTest : public ::testing::Test {
 protected:
  static Hash make_hash(int index) { return digest_chunk(Bytes(std::to_string(index))).hash; }

  void insert_entry(int index, std::uint32_t block_mask = kAllBlocks) {
    entries_.insert_entry({make_hash(index), {.size = kEntrySize, .block_mask = block_mask}},
                          CacheEntries::Segment::probationary);
    while (entries_.get_total_cost() > kCapacity) entries_.remove_entry(entries_.select_victim());
  }

  /// Reads whole entries, and returns the number of misses.
  int scan_entries(int first_index, int entry_count) {
    int miss_count = 0;
    for (int index = first_index; index < first_index + entry_count; ++index) {
      if (entries_.find_entry(make_hash(index)) != nullptr) {
        entries_.record_hit(make_hash(index), kEntrySize);
      } else {
        ++miss_count;
        insert_entry(index);
      }
    }
    return miss_count;
  }

  void fill_reused_segment() {
    scan_entries(0, 75);
    ASSERT_EQ(scan_entries(0, 75), 0);
  }

  CacheEntries entries_{kCapacity};
};

TEST_F(CacheEntriesTest, RepeatedLargeScansKeepReusedEntries) {
  fill_reused_segment();
  for (int round = 0; round < 3; ++round) scan_entries(1000, 2 * kEntryCapacity);
  EXPECT_EQ(scan_entries(0, 75), 0);
}

TEST_F(CacheEntriesTest, ScanThatReadsOneBlockOfEachEntryTwiceKeepsReusedEntries) {
  fill_reused_segment();
  for (int index = 1000; index < 1200; ++index) {
    insert_entry(index);
    entries_.record_hit(make_hash(index), kEntrySize / 16);
  }
  EXPECT_EQ(scan_entries(0, 75), 0);
}

TEST_F(CacheEntriesTest, OtherBlocksOfAnEvictedEntryAreProbationary) {
  fill_reused_segment();
  for (const std::uint32_t block_mask : {0x00ffU, 0xff00U}) {
    for (int index = 1000; index < 1100; ++index) insert_entry(index, block_mask);
  }
  EXPECT_EQ(scan_entries(0, 75), 0);
}

TEST_F(CacheEntriesTest, NewWorkingSetDisplacesEntriesThatAreNoLongerRead) {
  fill_reused_segment();
  scan_entries(1000, 70);
  scan_entries(1000, 70);
  EXPECT_EQ(scan_entries(1000, 70), 0);
}

TEST_F(CacheEntriesTest, TableThatFillsAnEmptyCacheIsDownloadedOnce) {
  EXPECT_EQ(scan_entries(0, kEntryCapacity), kEntryCapacity);
  for (int round = 0; round < 3; ++round) EXPECT_EQ(scan_entries(0, kEntryCapacity), 0);
  EXPECT_EQ(entries_.get_allocated_bytes(), kCapacity);
  for (const auto& [hash, entry] : entries_.list_records()) entries_.remove_entry(hash);
  EXPECT_EQ(entries_.get_total_cost(), 0);
}

}  // namespace
}  // namespace blobpool::testing
