#include "fuse/thread_status.h"

#include <fmt/format.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <limits>

namespace blobpool::fuse {

ThreadStatus read_thread_status(pid_t thread) {
  std::ifstream file(fmt::format("/proc/{}/status", thread));
  pid_t process = 0;
  std::uint64_t signals = 0;
  char state = 0;
  for (std::string key; file >> key;
       file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (key == "State:") file >> state;
    if (key == "Tgid:") file >> std::dec >> process;
    if (key == "SigPnd:") file >> std::hex >> signals;
  }
  // /proc can hide another user's threads.
  const bool has_exited =
      state == 'Z' || (process == 0 && thread > 0 && ::kill(thread, 0) != 0 && errno == ESRCH);
  // The kernel turns every fatal signal into a SIGKILL for each thread of the process.
  return {process, (signals & (1U << (SIGKILL - 1U))) != 0, has_exited};
}

}  // namespace blobpool::fuse
