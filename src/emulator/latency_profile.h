#pragma once

#include <map>

#include "base/random.h"
#include "emulator/request.h"

namespace blobpool::emulator {

/// Lognormal request latencies. The default profile adds no latency.
struct LatencyProfile {
  struct Percentiles {
    Duration p50{};
    Duration p99{};
  };

  Percentiles read;
  Percentiles write;
  Percentiles list;
  /// Per connection; 0 is unlimited.
  double bytes_per_second = 0;
  /// Adds the least favourable behaviour that is reported of Amazon S3: ServiceLimits, arrival
  /// stamps, and short-lived connections.
  bool is_strict = false;

  /// Published measurements of Amazon S3 Standard.
  static LatencyProfile make_s3() { return {{25ms, 100ms}, {70ms, 200ms}, {100ms, 300ms}, 90e6}; }
  static LatencyProfile make_s3_strict();
  /// The profiles that a user can select, by name.
  static std::map<std::string, LatencyProfile> make_named_profiles();
  static LatencyProfile make_constant(Duration latency) {
    return {{latency, latency}, {latency, latency}, {latency, latency}};
  }

  [[nodiscard]] Duration sample_latency(RequestKind kind, RandomGenerator& random) const;
};

}  // namespace blobpool::emulator
