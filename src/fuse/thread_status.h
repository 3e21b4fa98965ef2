#pragma once

#include <sys/types.h>

namespace blobpool::fuse {

struct ThreadStatus {
  pid_t process = 0;
  bool has_fatal_signal = false;
  bool is_zombie = false;
};

/// Returns the default values for a thread that /proc does not show.
ThreadStatus read_thread_status(pid_t thread);

}  // namespace blobpool::fuse
