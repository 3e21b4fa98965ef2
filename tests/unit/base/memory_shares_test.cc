#include "base/memory_shares.h"

#include <gtest/gtest.h>

#include "blobpool/bytes.h"

namespace blobpool {
namespace {

TEST(MemorySharesTest, BudgetsAndTheProgramFitInTheLimit) {
  constexpr std::uint64_t kProgramSize = 144 * kMiB;
  for (std::uint64_t limit = 64 * kMiB; limit <= 1024 * kGiB; limit += limit / 7) {
    for (const bool has_mount : {false, true}) {
      const auto [blobs, ref_cache, mount, http_clients] =
          MemoryShares(get_budgeted_memory(limit), has_mount);
      const std::uint64_t total = blobs + ref_cache + mount + http_clients;
      EXPECT_LE(total + (limit >= 264 * kMiB ? kProgramSize : 0), limit);
      EXPECT_EQ(mount > 0, has_mount);
      EXPECT_GE(http_clients, 4 * kMiB);
    }
  }
}

}  // namespace
}  // namespace blobpool
