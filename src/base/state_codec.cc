#include "base/state_codec.h"

#include <set>

#include "base/hashing.h"

namespace blobpool {
namespace {

// A number is a sequence of 7-bit groups, the least significant first.
constexpr unsigned kGroupBitCount = 7;
constexpr std::uint64_t kContinuationBit = 1U << kGroupBitCount;

std::set<std::string>& get_descriptions() {
  static std::set<std::string> descriptions;
  return descriptions;
}

}  // namespace

std::uint64_t get_state_layout() {
  std::uint64_t checksum = 0;
  for (const std::string& description : get_descriptions())
    checksum = compute_checksum(description, checksum);
  return checksum;
}

bool add_state_layout(std::string description) {
  return get_descriptions().insert(std::move(description)).second;
}

void StateWriter::write_number(std::uint64_t number) {
  for (; number >= kContinuationBit; number >>= kGroupBitCount)
    bytes.push_back(static_cast<char>(number | kContinuationBit));
  bytes.push_back(static_cast<char>(number));
}

std::uint64_t StateReader::read_number() {
  std::uint64_t number = 0;
  for (unsigned shift = 0;; shift += kGroupBitCount) {
    const std::uint64_t group = static_cast<unsigned char>(read_bytes(1).front());
    number |= (group & ~kContinuationBit) << shift;
    if (group < kContinuationBit) return number;
  }
}

std::string_view StateReader::read_bytes(std::size_t size) {
  BLOBPOOL_ASSERT(size <= bytes.size());
  return std::exchange(bytes, bytes.substr(size)).substr(0, size);
}

}  // namespace blobpool
