#pragma once

#include <cstring>
#include <map>
#include <string>

#include "base/hashing.h"

namespace blobpool::simulation {

/// Pseudorandom bytes. Files with the same seed share their prefix, and therefore chunks.
struct FileContent {
  std::uint64_t seed = 0;
  std::size_t size = 0;

  [[nodiscard]] Bytes generate_bytes() const {
    std::string bytes(size + sizeof(std::uint64_t), '\0');
    for (std::uint64_t offset = 0; offset < size; offset += sizeof(std::uint64_t)) {
      const std::uint64_t word = compute_checksum({}, (seed << 32U) + offset);
      std::memcpy(&bytes[offset], &word, sizeof(word));
    }
    return Bytes(std::move(bytes)).get_slice(0, size);
  }

  friend bool operator==(const FileContent& left, const FileContent& right) {
    return left.size == right.size && (left.seed == right.seed || left.size == 0);
  }
};

/// By path.
using PartContent = std::map<std::string, FileContent>;

}  // namespace blobpool::simulation
