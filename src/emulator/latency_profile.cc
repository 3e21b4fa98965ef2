#include "emulator/latency_profile.h"

#include <cmath>

namespace blobpool::emulator {

LatencyProfile LatencyProfile::make_s3_strict() {
  LatencyProfile profile = make_s3();
  profile.is_strict = true;
  return profile;
}

std::map<std::string, LatencyProfile> LatencyProfile::make_named_profiles() {
  return {{"none", {}}, {"s3", make_s3()}, {"s3-strict", make_s3_strict()}};
}

Duration LatencyProfile::sample_latency(RequestKind kind, RandomGenerator& random) const {
  constexpr double kStandardNormalP99 = 2.3263;
  Percentiles percentiles = write;
  if (kind == RequestKind::get || kind == RequestKind::head) percentiles = read;
  if (kind == RequestKind::list) percentiles = list;
  if (percentiles.p99 <= percentiles.p50) return percentiles.p50;

  const double median = to_seconds(percentiles.p50);
  const double sigma = std::log(to_seconds(percentiles.p99) / median) / kStandardNormalP99;
  return from_seconds(std::lognormal_distribution(std::log(median), sigma)(random));
}

}  // namespace blobpool::emulator
