#include "fuse/reader_watchdog.h"

#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/errors.h"
#include "base/log.h"
#include "fuse/thread_status.h"

namespace blobpool::fuse {
namespace {

// The watchdog's descriptors.
constexpr int kSocketDescriptor = STDIN_FILENO;
constexpr int kDeviceDescriptor = STDERR_FILENO + 1;

/// Signals to the member's process group or service must not end the watchdog before the member.
filesystem::FileResult<pid_t> spawn_watchdog(int socket, int device) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, socket, kSocketDescriptor);
  ::posix_spawn_file_actions_adddup2(&actions, device, kDeviceDescriptor);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, kDeviceDescriptor + 1);
  sigset_t all_signals;
  ::sigfillset(&all_signals);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setsigmask(&attributes, &all_signals);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSID);

  std::array<std::string, 2> words{"blobpool", std::string(kWatchdogCommand)};
  const std::array<char*, 3> arguments{words[0].data(), words[1].data(), nullptr};
  pid_t watchdog = 0;
  const int error =
      ::posix_spawn(&watchdog, "/proc/self/exe", &actions, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return filesystem::make_errno(error);
  return watchdog;
}

}  // namespace

filesystem::FileResult<pid_t> ReaderWatchdog::add_reader(int device, pid_t thread) {
  const pid_t process = find_process(thread);
  if (process == 0) return process;
  const bool is_new_reader = ++open_counts_[process] == 1;
  if (is_new_reader ? send_message(process) : is_watchdog_running()) return process;
  if (const filesystem::FileStatus status = start_watchdog(device); !status) {
    log_event(LogLevel::error, "mount_watchdog_failed", "cannot start the watchdog: {}",
              std::generic_category().message(status.error()));
    remove_reader(process);
    return filesystem::make_errno(EAGAIN);
  }
  return process;
}

void ReaderWatchdog::remove_reader(pid_t process) {
  if (process == 0 || --open_counts_.at(process) > 0) return;
  open_counts_.erase(process);
  std::ignore = send_message(-process);  // The next add_reader() replaces a dead watchdog.
}

void ReaderWatchdog::kill_readers() {
  if (socket_ >= 0) ::close(std::exchange(socket_, -1));
  if (watchdog_ != 0) TEMP_FAILURE_RETRY(::waitpid(watchdog_, nullptr, 0));
  watchdog_ = 0;
}

pid_t ReaderWatchdog::find_process(pid_t thread) {
  // Signal 0 only tests whether the thread belongs to the process, and is faster than /proc.
  if (::tgkill(last_process_, thread, 0) == 0) return last_process_;
  last_process_ = read_thread_status(thread).process;
  if (::tgkill(last_process_, thread, 0) == 0) return last_process_;
  if (!std::exchange(has_reported_unprotected_reader_, true)) {
    log_event(LogLevel::error, "mount_reader_unprotected",
              "the member cannot signal thread={}, so a query of embedded ClickHouse that overlaps "
              "the member's end can be wrong; run the member as root or as ClickHouse's user, in "
              "its PID namespace",
              thread);
  }
  return 0;
}

// The watchdog sends nothing, so its socket is readable only after its exit.
bool ReaderWatchdog::is_watchdog_running() const {
  pollfd request{.fd = socket_, .events = POLLIN};
  return socket_ >= 0 && TEMP_FAILURE_RETRY(::poll(&request, 1, 0)) == 0;
}

filesystem::FileStatus ReaderWatchdog::start_watchdog(int device) {
  kill_readers();  // Only reaps the previous watchdog, which has died.
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return filesystem::make_errno(errno);
  }
  socket_ = sockets[0];
  const filesystem::FileResult<pid_t> watchdog = spawn_watchdog(sockets[1], device);
  ::close(sockets[1]);
  ASSIGN_OR_RETURN(watchdog_, watchdog);
  for (const auto& [process, open_count] : open_counts_) {
    if (!send_message(process)) return filesystem::make_errno(errno);
  }
  return {};
}

bool ReaderWatchdog::send_message(pid_t message) const {
  return TEMP_FAILURE_RETRY(::send(socket_, &message, sizeof(message), MSG_NOSIGNAL)) > 0;
}

void run_reader_watchdog() {
  // Unlike its ID, the descriptor of a process never refers to a later one.
  absl::flat_hash_map<pid_t, int> descriptors;
  for (pid_t message = 0; ::recv(kSocketDescriptor, &message, sizeof(message), 0) > 0;) {
    if (message > 0) {
      descriptors[message] = static_cast<int>(::syscall(SYS_pidfd_open, message, 0));
    } else {
      ::close(descriptors.extract(-message).mapped());
    }
  }
  for (const auto& [process, descriptor] : descriptors) {
    if (::syscall(SYS_pidfd_send_signal, descriptor, SIGKILL, nullptr, 0) != 0) continue;
    log_event(LogLevel::warning, "mount_reader_killed",
              "pid={} had a column of a wide ClickHouse part open when the mount ended", process);
  }
}

}  // namespace blobpool::fuse
