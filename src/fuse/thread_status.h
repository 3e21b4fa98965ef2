#pragma once

#include <sys/types.h>

namespace blobpool::fuse {

struct ThreadStatus {
  pid_t process = 0;
  bool has_fatal_signal = false;
  bool has_exited = false;
};

/// The process is 0 for a thread that /proc does not show.
ThreadStatus read_thread_status(pid_t thread);

}  // namespace blobpool::fuse
