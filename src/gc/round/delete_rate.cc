#include "gc/round/delete_rate.h"

#include <algorithm>

namespace blobpool::gc {
namespace {

constexpr double kBlobPrefixCount = 16;
constexpr double kMinRate = 100;
constexpr double kBatchesPerSecond = 8;
// Per second of deletes: the rate doubles in 3 s, and above the safe rate in 140 s.
constexpr double kFastGrowth = 0.25;
constexpr double kSlowGrowth = 0.005;
// Of the rate at which throttling began.
constexpr double kSafeFraction = 0.6;
// Throttling counts as new once the rate has grown by this factor since it was lowered.
constexpr double kMinRecoveryFactor = 1.5;
// The batches in flight all report the same throttling.
constexpr Duration kMinLoweringInterval = 1s;

}  // namespace

double DeleteRate::get_key_cost(std::string_view key) {
  return key.starts_with("blobs/") ? 1 : kBlobPrefixCount;
}

double DeleteRate::get_max_batch_cost() const { return rate_ / kBatchesPerSecond; }

void DeleteRate::record_success(double batch_cost, double max_rate) {
  const double growth = safe_rate_ && rate_ >= *safe_rate_ ? kSlowGrowth : kFastGrowth;
  rate_ = std::min(rate_ + (growth * batch_cost), std::max(max_rate, kInitialRate));
}

void DeleteRate::record_throttling(TimePoint time) {
  if (lowered_at_ && time < *lowered_at_ + kMinLoweringInterval) return;
  // Throttling that the deletes did not cause sets the safe rate only once, or it would leave them
  // slow for many minutes.
  if (rate_ >= kMinRecoveryFactor * lowered_rate_) safe_rate_ = kSafeFraction * rate_;
  lowered_at_ = time;
  rate_ = lowered_rate_ = std::max(kMinRate, rate_ / 2);
}

}  // namespace blobpool::gc
