#pragma once

#include <algorithm>
#include <filesystem>

#include "blobpool/bytes.h"

namespace blobpool {

struct DiskSpace {
  std::uint64_t available_bytes = 0;
  /// What the cache of file content leaves free for spool files.
  std::uint64_t reserved_bytes = 0;

  /// True if less than half of the reserve would be free without `evictable_bytes`.
  [[nodiscard]] bool is_nearly_full(std::uint64_t evictable_bytes = 0) const {
    return available_bytes + evictable_bytes < reserved_bytes / 2;
  }
};

inline DiskSpace make_disk_space(std::uint64_t available_bytes, std::uint64_t total_bytes) {
  // What a mount spools at its highest rate until the cache has yielded more.
  constexpr std::uint64_t kMaxReservedBytes = kGiB;
  constexpr std::uint64_t kReserveDivisor = 8;
  return {available_bytes, std::min(kMaxReservedBytes, total_bytes / kReserveDivisor)};
}

/// Blocks on the disk. After an error, both sizes are zero.
inline DiskSpace measure_disk_space(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  return error ? DiskSpace() : make_disk_space(space.available, space.capacity);
}

}  // namespace blobpool
