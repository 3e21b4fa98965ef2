#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "blobpool/bytes.h"

// Benchmark content that describes itself: a block is a header with a seed, and an incompressible
// payload that is a function of that seed. The load generator writes such blocks, and the emulator
// stores only their headers.

namespace blobpool {

inline constexpr std::uint64_t kSeededBlockSize = 256 * kKiB;
inline constexpr std::size_t kSeededHeaderSize = 24;

/// Copies nothing: every payload is a slice of one shared buffer.
ByteChain generate_seeded_block(std::uint64_t seed);

struct SeededHeader {
  /// The offset after the header.
  std::size_t end_offset = 0;
  Bytes expected_payload;
};

/// Returns the first complete header in `content`.
std::optional<SeededHeader> find_seeded_header(std::string_view content);

}  // namespace blobpool
