#pragma once

#include <filesystem>
#include <span>

#include "blobpool/result.h"

namespace blobpool::fuse {

/// Makes `directory` ready for a mount: detaches that of a process that has died, creates the
/// directory, and blocks its entries `blocked_names`, which an engine would write to while nothing
/// is mounted. Fails if another file system is mounted there, or if FUSE is not available.
Status prepare_mount_point(const std::filesystem::path& directory,
                           std::span<const std::string_view> blocked_names);

/// Raises the kernel's read-ahead for the mount at `directory` from 128 KiB, which FUSE_INIT can
/// only lower. Has no effect without write access to /sys.
void set_kernel_read_ahead(const std::filesystem::path& directory, std::size_t byte_count);

/// Makes the directory writable for its lifetime, because fusermount3 requires that. Afterwards the
/// directory is read-only, also if a mount now covers it.
class MountPointGuard {
 public:
  explicit MountPointGuard(const std::filesystem::path& directory);
  MountPointGuard(const MountPointGuard&) = delete;
  MountPointGuard& operator=(const MountPointGuard&) = delete;
  ~MountPointGuard();

 private:
  int descriptor_;
};

}  // namespace blobpool::fuse
