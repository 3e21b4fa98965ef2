#pragma once

#include <algorithm>

#include "base/clock.h"
#include "blobpool/bytes.h"

namespace blobpool::http {

/// A token bucket of the time for which a request may wait for its client while it holds memory.
/// A client that exhausts it is *slow*.
class WaitAllowance {
 public:
  /// Covers one TCP retransmission.
  static constexpr Duration kMaxDuration = 250ms;

  void record_transfer(std::size_t byte_count) {
    used_ -= std::min(used_, from_seconds(static_cast<double>(byte_count) / kMinTransferRate));
  }

  /// Returns the result of `wait`, which it calls with what remains of `limit` as the timeout.
  template <typename Wait>
  std::invoke_result_t<Wait, Duration> spend_time(Wait wait, Duration limit = kMaxDuration) {
    const TimePoint start_time = get_boot_time();
    auto result = co_await wait(limit - std::min(used_, limit));
    used_ = std::min(used_ + (get_boot_time() - start_time), limit);
    co_return result;
  }

 private:
  /// In bytes per second. A slower client would take over a second to fill a large pack.
  static constexpr double kMinTransferRate = 32 * kMiB;

  Duration used_{};
};

}  // namespace blobpool::http
