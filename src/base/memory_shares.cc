#include "base/memory_shares.h"

#include <algorithm>

#include "blobpool/bytes.h"

namespace blobpool {
namespace {

constexpr std::uint64_t kUnitCount = 320;
constexpr std::uint64_t kBlobUnits = 190;
// 102 MiB by default: the indexes of 35 million refs, or the leaves of one million.
constexpr std::uint64_t kRefCacheUnits = 16;
constexpr std::uint64_t kClientUnits = 90;
// Of kClientUnits.
constexpr std::uint64_t kMountUnits = 65;
constexpr std::uint64_t kBudgetedUnits = kBlobUnits + kRefCacheUnits + kClientUnits;
static_assert(kBudgetedUnits <= kUnitCount);

// 64 MiB of code and thread state, and 2,000 TLS connections.
constexpr std::uint64_t kUnbudgetedMemory = 144 * kMiB;
constexpr std::uint64_t kMinBudgetedMemory = 128 * kMiB;
// An idle member takes 37 MiB. This lowers the share only below kMinBudgetedMemory.
constexpr std::uint64_t kMinNonBlobMemory = 52 * kMiB;

}  // namespace

MemoryShares::MemoryShares(std::uint64_t memory_limit, bool has_mount)
    : blobs(std::min(memory_limit * kBlobUnits / kUnitCount, memory_limit - kMinNonBlobMemory)),
      ref_cache(memory_limit * kRefCacheUnits / kUnitCount),
      mount(has_mount ? memory_limit * kMountUnits / kUnitCount : 0),
      http_clients((memory_limit * kClientUnits / kUnitCount) - mount) {}

std::uint64_t get_budgeted_memory(std::uint64_t process_limit) {
  const std::uint64_t available = process_limit - std::min(process_limit, kUnbudgetedMemory);
  return std::min(process_limit,
                  std::max(kMinBudgetedMemory, available / kBudgetedUnits * kUnitCount));
}

}  // namespace blobpool
