#include "member/state_lock.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"

namespace blobpool {
namespace {

// A killed process keeps its files open until the kernel has freed its memory.
constexpr Duration kLockTimeout = 3s;

}  // namespace

Result<StateLock> StateLock::acquire(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  StateLock lock;
  lock.file.reset(std::fopen((directory / "lock").c_str(), "ae"));
  struct stat file_status{};
  if (!lock.file || fstat(fileno(lock.file.get()), &file_status) != 0) {
    return make_error(ErrorCode::invalid_argument, "state_directory={} is not writable: {}",
                      directory.string(),
                      (error ? error : std::error_code(errno, std::generic_category())).message());
  }
  const TimePoint deadline = get_boot_time() + kLockTimeout;
  while (flock(fileno(lock.file.get()), LOCK_EX | LOCK_NB) != 0) {
    if (get_boot_time() >= deadline) {
      return make_error(ErrorCode::conflict, "state_directory={} is locked by another process",
                        directory.string());
    }
    std::this_thread::sleep_for(5ms);
  }
  if (std::string boot_id; std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id) {
    lock.identity = fmt::format("{}:{}:{}", boot_id, file_status.st_dev, file_status.st_ino);
  }
  return lock;
}

}  // namespace blobpool
