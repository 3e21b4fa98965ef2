#pragma once

#include <sys/types.h>

#include <array>
#include <map>

#include "filesystem/types.h"

namespace blobpool::fuse {

/// Ensures that no process sees a read fail in a file for which it would then compute a wrong
/// result.
///
/// The kernel fails every read once the FUSE connection is closed. So each process that has such a
/// file open gets a socket pair here, whose hangup signal is a SIGKILL to that process, and whose
/// unread message refers to the connection. However this process ends, the kernel sends the signal
/// before it discards the message.
class ReaderGuard {
 public:
  /// Call it before the reply to `thread`'s open. Returns the argument for remove_reader(). Fails
  /// with EPERM if the signal would not reach the thread's process.
  filesystem::FileResult<pid_t> add_reader(int device, pid_t thread);
  void remove_reader(pid_t process);
  /// Fails if add_reader() would.
  filesystem::FileStatus check_reader(int device, pid_t thread);

  void kill_readers();

 private:
  /// Its destruction sends the signal.
  struct Reader {
    Reader() = default;
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader();

    std::array<int, 2> sockets{-1, -1};
    std::size_t open_count = 0;
  };

  std::map<pid_t, Reader> readers_;
  pid_t checked_process_ = -1;
};

}  // namespace blobpool::fuse
