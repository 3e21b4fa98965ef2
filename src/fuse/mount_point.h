#pragma once

#include <filesystem>
#include <span>

#include "base/file_descriptor.h"
#include "blobpool/result.h"

namespace blobpool::fuse {

/// Makes `directory` ready for a mount: detaches that of a process that has died, creates the
/// directory, and blocks its entries `blocked_names`, which an engine would write to while nothing
/// is mounted. Fails if another file system is mounted there, or if FUSE is not available.
Status prepare_mount_point(const std::filesystem::path& directory,
                           std::span<const std::string> blocked_names);

/// Mounts FUSE at `directory`, and returns the device. `mount_options` are those of libfuse.
Result<FileDescriptor> mount_device(const std::filesystem::path& directory,
                                    std::string mount_options);
bool detach_mount(const std::filesystem::path& directory);
/// Returns the device number of the file system that is mounted at `directory`, without a request.
std::optional<dev_t> find_mounted_device(const std::filesystem::path& directory);

/// Raises the kernel's read-ahead for the mount at `directory` from 128 KiB, which FUSE_INIT can
/// only lower. Has no effect without write access to /sys.
void set_kernel_read_ahead(const std::filesystem::path& directory, std::size_t byte_count);

/// Whether every directory above `directory` has the search permission for other users.
bool is_reachable_by_others(const std::filesystem::path& directory);

}  // namespace blobpool::fuse
