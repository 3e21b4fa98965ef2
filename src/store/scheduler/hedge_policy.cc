#include "store/scheduler/hedge_policy.h"

#include <algorithm>
#include <bit>

#include "blobpool/bytes.h"

namespace blobpool {
namespace {

// Five samples lie above the 98th percentile.
constexpr std::size_t kMaxSampleCount = 256;
constexpr std::size_t kSampleCountPerUpdate = 32;
// Transfer time matters from about this size; each further size class doubles it.
constexpr std::uint64_t kFirstSizeClassLimit = 512 * kKiB;

}  // namespace

std::size_t HedgePolicy::get_size_class_index(std::uint64_t transfer_size) {
  const std::uint64_t multiple =
      (std::max<std::uint64_t>(transfer_size, 1) - 1) / kFirstSizeClassLimit;
  return std::min<std::size_t>(std::bit_width(multiple), kSizeClassCount - 1);
}

void HedgePolicy::record_success(std::uint64_t transfer_size, Duration latency) {
  budget_ = std::min(budget_ + (2 * hedged_fraction_), tuning_.max_budget);
  SizeClass& size_class = size_classes_.at(get_size_class_index(transfer_size));
  if (size_class.latencies.size() < kMaxSampleCount) size_class.latencies.emplace_back();
  size_class.latencies[size_class.sample_count % kMaxSampleCount] = latency;
  if (++size_class.sample_count % kSampleCountPerUpdate != 0) return;

  std::vector<Duration> latencies = size_class.latencies;
  const auto quantile =
      latencies.begin() +
      static_cast<std::ptrdiff_t>(static_cast<double>(latencies.size()) * (1 - hedged_fraction_));
  std::ranges::nth_element(latencies, quantile);
  size_class.delay = std::max(*quantile, tuning_.min_delay);
}

std::optional<Duration> HedgePolicy::get_delay(std::uint64_t transfer_size) const {
  return size_classes_.at(get_size_class_index(transfer_size)).delay;
}

bool HedgePolicy::try_spend_budget() {
  if (budget_ < 1) return false;
  budget_ -= 1;
  return true;
}

}  // namespace blobpool
