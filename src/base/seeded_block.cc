#include "base/seeded_block.h"

#include <cstring>

#include "base/random.h"

namespace blobpool {
namespace {

// The stride of memmem() grows with the length of the marker.
constexpr std::string_view kMarker = "BLOBPOOL-SEEDED:";
constexpr std::size_t kSeedSize = sizeof(std::uint64_t);
static_assert(kSeedSize + kMarker.size() == kSeededHeaderSize);
// Larger than a processor's cache, as real data would be.
constexpr std::uint64_t kSharedBufferSize = 64 * kMiB;

Bytes get_payload(std::uint64_t seed) {
  static const Bytes kSharedBuffer = [] {
    SeededRandomGenerator random(0);
    std::string buffer(kSharedBufferSize, '\0');
    for (std::size_t offset = 0; offset < buffer.size(); offset += sizeof(std::uint64_t)) {
      const std::uint64_t bits = random.generate_bits();
      std::memcpy(&buffer[offset], &bits, sizeof(bits));
    }
    return Bytes(std::move(buffer));
  }();
  return kSharedBuffer.get_slice(seed % (kSharedBufferSize - kSeededBlockSize),
                                 kSeededBlockSize - kSeededHeaderSize);
}

}  // namespace

// The seed precedes the marker, so that short prefixes of two blocks differ too.
ByteChain generate_seeded_block(std::uint64_t seed) {
  std::string header(reinterpret_cast<const char*>(&seed), kSeedSize);
  header += kMarker;
  ByteChain block{Bytes(std::move(header))};
  block.append(get_payload(seed));
  return block;
}

std::optional<SeededHeader> find_seeded_header(std::string_view content) {
  if (content.size() <= kSeedSize) return std::nullopt;
  const auto* marker = static_cast<const char*>(
      ::memmem(&content[kSeedSize], content.size() - kSeedSize, kMarker.data(), kMarker.size()));
  if (marker == nullptr) return std::nullopt;
  const std::size_t marker_offset = marker - content.data();
  std::uint64_t seed = 0;
  std::memcpy(&seed, &content[marker_offset - kSeedSize], kSeedSize);
  return SeededHeader{marker_offset + kMarker.size(), get_payload(seed)};
}

}  // namespace blobpool
