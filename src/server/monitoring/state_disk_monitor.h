#pragma once

#include <atomic>
#include <filesystem>

#include "base/disk_queue.h"
#include "blobpool/problem.h"

namespace blobpool::server {

/// Watches the disk of the state directory.
class StateDiskMonitor {
 public:
  explicit StateDiskMonitor(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Both are thread-safe.
  void set_evictable_bytes(std::uint64_t byte_count) { evictable_bytes_ = byte_count; }

  /// The writes of a mount need the disk, so its problem is critical with `has_mount`.
  Task<std::optional<HealthProblem>> find_problem(bool has_mount);

 private:
  std::filesystem::path directory_;
  std::atomic<std::uint64_t> evictable_bytes_ = 0;
  DiskQueue disk_{1};
};

}  // namespace blobpool::server
