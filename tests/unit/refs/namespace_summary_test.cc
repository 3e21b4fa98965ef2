#include "refs/state/namespace_summary.h"

#include <gtest/gtest.h>

namespace blobpool {
namespace {

SequenceGap make_gap(Sequence index, bool is_partial = false) {
  return {index * 2000, (index * 2000) + 1500, is_partial};
}

TEST(NamespaceSummaryTest, GapBeyondTheLimitEvictsTheOldestThatIsNotPartial) {
  constexpr Sequence kMaxGapCount = 10'000;
  SummaryRecords records{.sequence_gaps = {make_gap(0, /*is_partial=*/true)}};
  for (Sequence index = 1; index < kMaxGapCount; ++index)
    records.sequence_gaps.push_back(make_gap(index));
  NamespaceSummary summary(records);
  std::vector<SequenceGap> expected = records.sequence_gaps;

  summary.add_gap(expected.emplace_back(make_gap(kMaxGapCount)));
  EXPECT_TRUE(summary.get_gaps() == expected);

  summary.add_gap(expected.emplace_back(make_gap(kMaxGapCount + 1)));
  expected.erase(expected.begin() + 1);
  EXPECT_TRUE(summary.get_gaps() == expected);
}

}  // namespace
}  // namespace blobpool
