#pragma once

#include <optional>
#include <string_view>

#include "blobpool/time.h"

namespace blobpool::gc {

/// Adapts the rate of deletes to the store, which charges each key against the write rate of its
/// prefix. Inserts need that rate too, so this stays below the rate at which throttling began.
class DeleteRate {
 public:
  /// 1 for a blob. Every other directory is one prefix instead of 16, so its keys cost more.
  static double get_key_cost(std::string_view key);

  /// In cost per second.
  [[nodiscard]] double get_rate() const { return rate_; }
  /// A batch is charged at once, so it must be small against the rate.
  [[nodiscard]] double get_max_batch_cost() const;

  /// Raises the rate, up to `max_rate`, after a batch during which nothing was throttled.
  void record_success(double batch_cost, double max_rate);
  void record_throttling(TimePoint time);

 private:
  /// Below the 3,500 writes a second of a bucket that Amazon S3 has not partitioned yet.
  static constexpr double kInitialRate = 2'000;

  double rate_ = kInitialRate;
  /// Above it the rate grows slowly.
  std::optional<double> safe_rate_;
  std::optional<TimePoint> lowered_at_;
  double lowered_rate_ = 0;
};

}  // namespace blobpool::gc
