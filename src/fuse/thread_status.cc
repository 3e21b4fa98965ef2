#include "fuse/thread_status.h"

#include <fmt/format.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <limits>

#include "filesystem/types.h"

namespace blobpool::fuse {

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

bool is_process_stopped(pid_t process) { return read_thread_status(process).is_stopped; }

}  // namespace blobpool::fuse
