#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string>

#include "blobpool/result.h"

namespace blobpool {

/// An exclusive lock on a state directory, held until destruction or the death of the process.
struct StateLock {
  /// Creates the directory if necessary. Fails with `conflict` if another process holds the lock.
  static Result<StateLock> acquire(const std::filesystem::path& directory);
  /// Returns once a killed process has released the directory and its ports. acquire() calls it.
  static void wait_for_killed_holder(const std::filesystem::path& directory);

  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file{nullptr, std::fclose};
  /// The boot id, device and inode of the lock file. An inode is not reused while it is open, so a
  /// process that finds its own identity in a head knows that the head's holder has ended.
  std::string identity;
};

/// True if both values of StateLock::identity have one boot id.
bool is_same_machine(std::string_view identity, std::string_view other_identity);

}  // namespace blobpool
