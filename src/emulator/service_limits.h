#pragma once

#include <map>
#include <optional>

#include "blobpool/time.h"
#include "emulator/request.h"

namespace blobpool::emulator {

inline constexpr int kConflictStatus = 409;
inline constexpr int kSlowDownStatus = 503;

/// Holds one second of tokens, and starts full. A charge may leave a deficit.
class TokenBucket {
 public:
  TokenBucket(double rate, TimePoint now) : rate_(rate), refill_time_(now) {}

  /// A `count` above the capacity requires a full bucket.
  bool has_tokens(std::size_t count, TimePoint now);
  void charge_tokens(std::size_t count) { token_count_ -= static_cast<double>(count); }

 private:
  double rate_;
  double token_count_ = rate_;
  TimePoint refill_time_;
};

/// The requests that ServiceLimits has refused.
struct RefusalCounts {
  std::uint64_t conflict_count = 0;
  std::uint64_t slow_down_count = 0;
};

/// The request rates and write conflicts of the profile s3-strict. It has no clock.
class ServiceLimits {
 public:
  /// Returns the error status of a request that arrives at `now` and takes `duration`, if any.
  std::optional<int> admit_request(const RequestInfo& request, TimePoint now, Duration duration);
  [[nodiscard]] RefusalCounts get_refusal_counts() const { return refusal_counts_; }

 private:
  bool charge_partitions(const RequestInfo& request, TimePoint now);

  /// By partition, and whether the bucket counts writes.
  std::map<std::pair<std::string, bool>, TokenBucket> partitions_;
  /// When the conditional write in progress ends, by key.
  std::map<std::string, TimePoint> write_end_times_;
  RefusalCounts refusal_counts_;
};

}  // namespace blobpool::emulator
