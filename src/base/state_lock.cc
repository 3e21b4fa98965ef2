#include "base/state_lock.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "base/log.h"

namespace blobpool {
namespace {

// An exiting process keeps its files open until the kernel has freed its memory.
constexpr Duration kLockTimeout = 3s;

/// True from a process's SIGKILL until its last thread has closed its files.
bool is_exiting_after_kill(pid_t process_id) {
  std::ifstream status(fmt::format("/proc/{}/status", process_id));
  char state = 0;
  int thread_count = 0;
  std::uint64_t pending_signals = 0;
  for (std::string word; status >> word;) {
    if (word == "State:") status >> state;
    if (word == "Threads:") status >> std::dec >> thread_count;
    if (word == "ShdPnd:") status >> std::hex >> pending_signals;
  }
  return (pending_signals & (1U << (SIGKILL - 1U))) != 0 && (state != 'Z' || thread_count > 1);
}

/// Returns 0 if the file has none, or if its disk does not answer.
pid_t read_process_id(const std::filesystem::path& path) {
  std::packaged_task<pid_t()> task([path] {
    pid_t process_id = 0;
    if (std::error_code error; std::filesystem::is_regular_file(path, error)) {
      std::ifstream(path) >> process_id;
    }
    return process_id;
  });
  std::future<pid_t> result = task.get_future();
  std::thread thread(std::move(task));
  if (result.wait_for(kLockTimeout) != std::future_status::ready) {
    thread.detach();
    return 0;
  }
  thread.join();
  return result.get();
}

}  // namespace

void StateLock::wait_for_killed_holder(const std::filesystem::path& directory) {
  const pid_t process_id = read_process_id(directory / "lock");
  if (!is_exiting_after_kill(process_id)) return;
  log_event(LogLevel::info, "waiting_for_exit",
            "the killed process pid={} still has state_directory={}", process_id,
            directory.string());
  while (is_exiting_after_kill(process_id)) std::this_thread::sleep_for(5ms);
}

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
  wait_for_killed_holder(directory);
  const TimePoint deadline = get_boot_time() + kLockTimeout;
  while (flock(fileno(lock.file.get()), LOCK_EX | LOCK_NB) != 0) {
    if (get_boot_time() >= deadline) {
      return make_error(ErrorCode::conflict, "state_directory={} is locked by another process",
                        directory.string());
    }
    std::this_thread::sleep_for(5ms);
  }
  std::ofstream(directory / "lock") << getpid();
  if (std::string boot_id; std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id) {
    lock.identity = fmt::format("{}:{}:{}", boot_id, file_status.st_dev, file_status.st_ino);
  }
  return lock;
}

bool is_same_machine(std::string_view identity, std::string_view other_identity) {
  return !identity.empty() && identity.substr(0, identity.find(':')) ==
                                  other_identity.substr(0, other_identity.find(':'));
}

}  // namespace blobpool
