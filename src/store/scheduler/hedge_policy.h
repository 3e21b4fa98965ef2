#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "store/scheduler/scheduler_tuning.h"

namespace blobpool {

/// Decides when a slow attempt of one operation gets a duplicate: at a quantile of the recent
/// latencies of transfers of its size, within a budget that successes earn.
class HedgePolicy {
 public:
  /// About `hedged_fraction` of the attempts are hedged, and never more than twice that.
  HedgePolicy(const SchedulerTuning::Hedges& tuning, double hedged_fraction)
      : tuning_(tuning), hedged_fraction_(hedged_fraction) {}

  void record_success(std::uint64_t transfer_size, Duration latency);
  /// Returns nullopt until enough transfers of this size have been measured.
  [[nodiscard]] std::optional<Duration> get_delay(std::uint64_t transfer_size) const;
  /// Returns false if the budget is exhausted.
  bool try_spend_budget();

 private:
  struct SizeClass {
    /// A ring buffer.
    std::vector<Duration> latencies;
    std::size_t sample_count = 0;
    std::optional<Duration> delay;
  };
  static constexpr std::size_t kSizeClassCount = 8;

  static std::size_t get_size_class_index(std::uint64_t transfer_size);

  SchedulerTuning::Hedges tuning_;
  double hedged_fraction_;
  double budget_ = 0;
  std::array<SizeClass, kSizeClassCount> size_classes_;
};

}  // namespace blobpool
