#pragma once

#include <cmath>
#include <cstdint>

#include "blobpool/time.h"

namespace blobpool {

/// An exponentially weighted moving average of bytes per second.
class WriteRate {
 public:
  void record_write(std::uint64_t byte_count, TimePoint now) {
    bytes_per_second_ =
        get_bytes_per_second(now) + (static_cast<double>(byte_count) / kTimeConstantSeconds);
    write_time_ = now;
  }

  [[nodiscard]] double get_bytes_per_second(TimePoint now) const {
    return bytes_per_second_ * std::exp(-to_seconds(now - write_time_) / kTimeConstantSeconds);
  }

 private:
  static constexpr double kTimeConstantSeconds = 5;

  double bytes_per_second_ = 0;
  TimePoint write_time_;
};

}  // namespace blobpool
