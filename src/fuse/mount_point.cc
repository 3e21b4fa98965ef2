#include "fuse/mount_point.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "base/errors.h"
#include "base/log.h"
#include "blobpool/bytes.h"
#include "fuse/libfuse.h"

namespace blobpool::fuse {
namespace {

constexpr mode_t kReadOnlyMode = 0555;
constexpr auto kFuseMagic = 0x65735546;

/// fusermount3 requires a writable directory. The result's destructor makes it read-only, also if a
/// mount then covers it.
auto make_writable(const std::filesystem::path& directory) {
  FileDescriptor file(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  ::fchmod(file.get(), kReadOnlyMode | S_IWUSR);
  return absl::Cleanup([file = std::move(file)] { ::fchmod(file.get(), kReadOnlyMode); });
}

Status detach_stale_mounts(const std::filesystem::path& directory) {
  struct statfs status{};
  while (::statfs(directory.c_str(), &status) != 0) {
    if (errno != ENOTCONN && errno != ECONNABORTED) return {};
    if (!detach_mount(directory)) {
      return make_error(ErrorCode::invalid_argument,
                        "cannot detach the stale mount={0}; run `fusermount3 -uz {0}`",
                        directory.native());
    }
    log_event(LogLevel::info, "stale_mount_detached", "mount={}", directory.native());
  }
  if (status.f_type != kFuseMagic) return {};
  return make_error(ErrorCode::conflict, "mount={} is in use by a running FUSE file system",
                    directory.native());
}

}  // namespace

// Only root may unmount directly.
bool detach_mount(const std::filesystem::path& directory) {
  if (::geteuid() == 0) return ::umount2(directory.c_str(), MNT_DETACH) == 0;
  std::array<std::string, 4> words{"fusermount3", "-uzq", "--", directory.native()};
  const std::array<char*, 5> arguments{words[0].data(), words[1].data(), words[2].data(),
                                       words[3].data(), nullptr};
  pid_t child = 0;
  int exit_status = 0;
  return ::posix_spawnp(&child, arguments[0], nullptr, nullptr, arguments.data(), environ) == 0 &&
         ::waitpid(child, &exit_status, 0) == child && exit_status == 0;
}

Status prepare_mount_point(const std::filesystem::path& directory,
                           std::span<const std::string> blocked_names) {
  if (::access("/dev/fuse", F_OK) != 0) {
    return make_error(ErrorCode::unsupported,
                      "--mount needs /dev/fuse: run `modprobe fuse`, or give the container "
                      "`--device /dev/fuse --cap-add SYS_ADMIN`. --gateway-listen needs neither");
  }
  RETURN_IF_ERROR(detach_stale_mounts(directory));
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  for (std::filesystem::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (entry->is_symlink() && std::ranges::contains(blocked_names, name)) continue;
    return make_error(ErrorCode::invalid_argument, "mount={} has entry={:?}, which it would hide",
                      directory.native(), name);
  }
  // Permissions do not stop root, but no path resolves through a symlink to itself.
  for (const std::string_view name : blocked_names) {
    if (error || std::filesystem::is_symlink(directory / name)) continue;
    const auto restore_mode = make_writable(directory);
    std::filesystem::create_symlink(name, directory / name, error);
  }
  if (!error) return {};
  return make_error(ErrorCode::invalid_argument, "cannot prepare mount={}: {}", directory.native(),
                    error.message());
}

Result<FileDescriptor> mount_device(const std::filesystem::path& directory,
                                    std::string mount_options) {
  const SessionPointer session = make_session(std::move(mount_options), {}, nullptr);
  const auto restore_mode = make_writable(directory);
  if (!session || fuse_session_mount(session.get(), directory.c_str()) != 0) {
    return make_error(ErrorCode::unsupported,
                      "cannot mount FUSE at mount={}; that needs root with CAP_SYS_ADMIN, or "
                      "fusermount3 and access to /dev/fuse",
                      directory.native());
  }
  FileDescriptor device(::fcntl(fuse_session_fd(session.get()), F_DUPFD_CLOEXEC, 0));
  // libfuse frees its state, and does not unmount, if its descriptor reports POLLERR.
  std::array<int, 2> pipe{};
  BLOBPOOL_ASSERT(device && ::pipe2(pipe.data(), O_CLOEXEC) == 0);
  ::dup3(pipe[1], fuse_session_fd(session.get()), O_CLOEXEC);
  std::ranges::for_each(pipe, ::close);
  fuse_session_unmount(session.get());
  return device;
}

std::optional<dev_t> find_mounted_device(const std::filesystem::path& directory) {
  struct statx status{};
  if (::statx(AT_FDCWD, directory.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0 ||
      (~status.stx_attributes & status.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) != 0) {
    return std::nullopt;
  }
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

bool is_reachable_by_others(const std::filesystem::path& directory) {
  // Unlike realpath(), this sends no request, which would wait for this process.
  const FileDescriptor root(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  std::error_code error;
  const std::filesystem::path real_path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", root.get()), error);
  std::filesystem::path ancestor;
  for (const std::filesystem::path& name : real_path.parent_path()) {
    ancestor /= name;
    struct stat status{};
    if (::stat(ancestor.c_str(), &status) == 0 && (status.st_mode & S_IXOTH) == 0) return false;
  }
  return true;
}

void set_kernel_read_ahead(const std::filesystem::path& directory, std::size_t byte_count) {
  const std::optional<dev_t> device = find_mounted_device(directory);
  if (!device) return;
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb", major(*device), minor(*device)))
      << byte_count / kKiB;
}

}  // namespace blobpool::fuse
