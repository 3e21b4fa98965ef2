#include "fuse/kernel_requirements.h"

#include <fstream>

#include "base/log.h"

namespace blobpool::fuse {
namespace {

// Adds FOPEN_NOFLUSH.
constexpr unsigned kMinProtocolMinor = 35;

}  // namespace

std::vector<std::string> list_kernel_problems(unsigned protocol_minor,
                                              const std::filesystem::path& sysctl_directory) {
  std::vector<std::string> problems;
  if (protocol_minor < kMinProtocolMinor) {
    problems.push_back(
        fmt::format("FUSE protocol=7.{} is older than 7.{}, so each close waits for the member, "
                    "also while that restarts; use Linux 5.16 or later",
                    protocol_minor, kMinProtocolMinor));
  }
  for (const std::string_view name : {"default_request_timeout", "max_request_timeout"}) {
    unsigned timeout_seconds = 0;
    std::ifstream(sysctl_directory / name) >> timeout_seconds;
    if (timeout_seconds == 0) continue;
    problems.push_back(
        fmt::format("fs.fuse.{}={} makes the kernel end the mount if a call waits that many "
                    "seconds, as in an outage; set it to 0 and mount again",
                    name, timeout_seconds));
  }
  return problems;
}

void log_kernel_problems(unsigned protocol_minor) {
  for (const std::string& problem : list_kernel_problems(protocol_minor, "/proc/sys/fs/fuse"))
    log_event(LogLevel::warning, "mount_kernel_unsuitable", "{}", problem);
}

}  // namespace blobpool::fuse
