#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace blobpool::fuse {

/// Describes each requirement of the mount that the kernel does not meet. `protocol_minor` is that
/// of FUSE_INIT, and `sysctl_directory` has the settings `fs.fuse.*`.
std::vector<std::string> list_kernel_problems(unsigned protocol_minor,
                                              const std::filesystem::path& sysctl_directory);
/// Logs those of the running kernel.
void log_kernel_problems(unsigned protocol_minor);

}  // namespace blobpool::fuse
