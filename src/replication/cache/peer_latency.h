#pragma once

#include <algorithm>
#include <optional>
#include <set>

#include "blobpool/time.h"

namespace blobpool {

/// The current latency of one peer's item requests. Pending requests count with their age, because
/// a burst of reads has no replies yet when its first requests could be hedged.
class PeerLatency {
 public:
  void begin_request(TimePoint now) { send_times_.insert(now); }

  /// `reply_time` is nullopt for a request that failed.
  void end_request(TimePoint send_time, std::optional<TimePoint> reply_time) {
    send_times_.erase(send_times_.find(send_time));
    if (reply_time && (*reply_time >= peak_expiry_time_ || *reply_time - send_time >= peak_)) {
      peak_ = *reply_time - send_time;
      peak_expiry_time_ = *reply_time + (kPeakLifetimeFactor * peak_);
    }
  }

  /// Returns nullopt without a pending or recent request.
  [[nodiscard]] std::optional<Duration> get_estimate(TimePoint now) const {
    std::optional<Duration> estimate;
    if (now < peak_expiry_time_ + kMinSampleLifetime) estimate = peak_;
    if (send_times_.empty()) return estimate;
    return std::max(estimate, std::optional(now - *send_times_.begin()));
  }

 private:
  // A latency stays the estimate for this multiple of itself.
  static constexpr int kPeakLifetimeFactor = 4;
  // And for this much longer without another reply.
  static constexpr Duration kMinSampleLifetime = std::chrono::milliseconds(250);

  std::multiset<TimePoint> send_times_;
  Duration peak_{};
  /// From then on, a lower latency replaces `peak_`.
  TimePoint peak_expiry_time_ = TimePoint::min();
};

}  // namespace blobpool
