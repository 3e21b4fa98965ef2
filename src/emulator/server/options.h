#pragma once

#include <string>
#include <vector>

#include "emulator/bucket.h"
#include "emulator/latency_profile.h"
#include "s3/server/service.h"

namespace blobpool::emulator {

/// For runs that upload more than fits in memory: a PUT under `key_prefix` is verified, but unless
/// its key is in the sample, only its last `tail_size` bytes are kept.
struct SamplingOptions {
  /// Empty disables sampling.
  std::string key_prefix;
  double fraction = 0.01;
  /// A pack ends with its manifests, which must stay readable.
  std::uint64_t tail_size = 256 * kKiB;
};

struct EmulatorOptions {
  http::ServerOptions server{.listen_address = "127.0.0.1:0"};
  std::string secret_key;
  std::vector<std::string> buckets;
  /// Empty keeps the objects in memory.
  std::string data_directory;
  LatencyProfile latency;
  std::uint64_t seed = 1;
  s3::EtagMode etag_mode = s3::EtagMode::md5;
  BucketOptions bucket;
  SamplingOptions sampling;
  /// The internal addresses of an emulator of several processes, the coordinator's first.
  std::vector<std::string> peers;
  std::size_t thread_count = 2;
  /// Prints one line per request to standard output.
  bool is_logging_requests = false;
};

}  // namespace blobpool::emulator
