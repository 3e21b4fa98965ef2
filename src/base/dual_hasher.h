#pragma once

#include <openssl/sha.h>

#include <array>
#include <string_view>

#include "blobpool/hash.h"

namespace blobpool {

/// Computes the SHA-256 of two messages at once.
///
/// Each SHA instruction waits for the previous one, so one message leaves the CPU's SHA unit idle
/// half of the time. OpenSSL exports no way to interleave two (journal/ingest-cpu.md).
class DualHasher {
 public:
  static constexpr std::size_t kLaneCount = 2;

  DualHasher();

  /// Appends to both messages. Only the length that the two inputs have in common is accelerated.
  void update(std::array<std::string_view, kLaneCount> inputs);
  /// Returns the hash of one message, and begins another in its lane.
  Hash finish(std::size_t lane);

 private:
  std::array<SHA256_CTX, kLaneCount> contexts_{};
};

}  // namespace blobpool
