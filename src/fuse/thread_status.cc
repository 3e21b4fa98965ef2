#include "fuse/thread_status.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <limits>

#include "filesystem/types.h"

namespace blobpool::fuse {
namespace {

std::set<int> list_mount_ids(pid_t process, dev_t device) {
  const std::string expected_number = fmt::format("{}:{}", major(device), minor(device));
  std::ifstream file(fmt::format("/proc/{}/mountinfo", process));
  std::set<int> ids;
  std::string number;
  for (int id = 0, parent_id = 0; file >> id >> parent_id >> number;
       file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (number == expected_number) ids.insert(id);
  }
  return ids;
}

}  // namespace

ThreadStatus read_thread_status(pid_t thread) {
  std::ifstream file(fmt::format("/proc/{}/status", thread));
  ThreadStatus status;
  std::uint64_t signals = 0;
  std::uint64_t process_signals = 0;
  char state = 0;
  for (std::string key; file >> key;
       file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (key == "State:") file >> state;
    if (key == "Tgid:") file >> std::dec >> status.process;
    if (key == "Uid:") file >> std::dec >> status.user;
    while (key == "NSpid:" && file.peek() == '\t') file >> std::dec >> status.namespace_thread;
    if (key == "SigPnd:") file >> std::hex >> signals;
    if (key == "ShdPnd:") file >> std::hex >> process_signals;
  }
  // /proc can hide another user's threads.
  status.has_exited = state == 'Z' || (status.process == 0 && thread > 0 &&
                                       ::kill(thread, 0) != 0 && errno == ESRCH);
  // The kernel turns every fatal signal into a SIGKILL for each thread of the process. The last
  // thread has consumed its own when it closes the files, but that of the process stays pending.
  status.has_fatal_signal = ((signals | process_signals) & (1U << (SIGKILL - 1U))) != 0;
  status.has_real_time_signal = (signals >> static_cast<unsigned>(SIGRTMIN - 1)) != 0;
  status.is_stopped = state == 'T' || state == 't';
  return status;
}

pid_t find_process(pid_t thread) {
  thread_local pid_t process = 0;
  // Signal 0 only tests whether the thread belongs to the process.
  if (::tgkill(process, thread, 0) != 0 && errno != EPERM)
    process = read_thread_status(thread).process;
  return process;
}

pid_t find_running_process(pid_t thread) {
  const ThreadStatus status = read_thread_status(thread);
  return status.has_fatal_signal || status.has_exited ? filesystem::kExitedProcess : status.process;
}

// A stat() of /proc/PID/fd/N would call this mount.
std::optional<std::set<ino_t>> list_writable_inodes(pid_t process, dev_t device) {
  const std::set<int> mount_ids = list_mount_ids(process, device);
  std::set<ino_t> inodes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", process), error);
       !error && entry != std::default_sentinel; entry.increment(error)) {
    std::ifstream file(entry->path());
    unsigned flags = 0;
    int mount_id = 0;
    ino_t open_inode = 0;
    for (std::string key; open_inode == 0 && file >> key;) {
      if (key == "flags:") file >> std::oct >> flags;
      if (key == "mnt_id:") file >> std::dec >> mount_id;
      if (key == "ino:") file >> std::dec >> open_inode;
    }
    if ((flags & O_ACCMODE) != O_RDONLY && mount_ids.contains(mount_id)) inodes.insert(open_inode);
  }
  // Before Linux 5.14, fdinfo has no inode.
  const bool is_hidden = error || mount_ids.empty() || inodes.contains(0);
  return is_hidden && !read_thread_status(process).has_exited ? std::nullopt
                                                              : std::optional(inodes);
}

pid_t find_namespace_thread(pid_t thread) { return read_thread_status(thread).namespace_thread; }

bool is_process_stopped(pid_t process) { return read_thread_status(process).is_stopped; }

}  // namespace blobpool::fuse
