#include <gtest/gtest.h>

#include <ranges>

#include "fuse/receiver_pool.h"

namespace blobpool::fuse {
namespace {

using RequestIds = std::vector<std::uint64_t>;

/// `request_id` is 0 for a failed read.
RequestIds finish_read(RequestSequencer& sequencer, RequestSequencer::ReadId read,
                       std::uint64_t request_id) {
  const auto request = request_id == 0 ? nullptr : std::make_shared<Request>(request_id);
  return sequencer.finish_read(read, request) | std::views::transform(&Request::id) |
         std::ranges::to<std::vector>();
}

TEST(RequestSequencerTest, OrdersOverlappingReadsByRequestId) {
  RequestSequencer sequencer;
  const auto first_read = sequencer.begin_read();
  const auto second_read = sequencer.begin_read();
  EXPECT_EQ(finish_read(sequencer, first_read, 4), RequestIds());
  EXPECT_EQ(finish_read(sequencer, second_read, 2), RequestIds({2, 4}));
}

TEST(RequestSequencerTest, DoesNotWaitForFailedOrLaterReads) {
  RequestSequencer sequencer;
  const auto failed_read = sequencer.begin_read();
  EXPECT_EQ(finish_read(sequencer, sequencer.begin_read(), 2), RequestIds());
  const auto later_read = sequencer.begin_read();
  EXPECT_EQ(finish_read(sequencer, failed_read, 0), RequestIds({2}));
  EXPECT_EQ(finish_read(sequencer, later_read, 8), RequestIds({8}));
}

}  // namespace
}  // namespace blobpool::fuse
