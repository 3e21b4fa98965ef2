#pragma once

#include <sys/types.h>

#include "filesystem/file_system.h"
#include "fuse/transport/kernel_connection.h"

namespace blobpool::fuse {

/// Ensures that no process sees a read fail in a file for which it would then compute a wrong
/// result, and that the engine does not outlive the mount whose state it has loaded.
///
/// The kernel fails every read once the FUSE connection is closed. So the engine, and each process
/// that has such a file open, gets a socket pair here, whose hangup signal is a SIGKILL to that
/// process, and whose unread message refers to the connection. However the connection's last owner
/// ends, the kernel sends the signal before it discards the message.
class ReaderGuard {
 public:
  ReaderGuard(KernelConnection& connection, filesystem::FileSystem& file_system);

  /// Call it before the reply to `thread`'s open. Returns the argument for remove_reader(). Fails
  /// with EPERM if the signal would not reach the thread's process.
  filesystem::FileResult<pid_t> add_reader(pid_t thread);
  void remove_reader(pid_t process);
  /// Fails if add_reader() would. If the thread is the engine's, that is guarded until it exits.
  filesystem::FileStatus check_reader(pid_t thread);
  /// Whether a process that has passed that check is still running.
  [[nodiscard]] bool has_running_engine() const;

 private:
  struct Reader {
    std::size_t guard_index = 0;
    std::size_t open_count = 0;
  };

  filesystem::FileStatus guard_engine(pid_t process);

  KernelConnection& connection_;
  const filesystem::FileSystem& file_system_;
  filesystem::JournaledMap<pid_t, Reader> readers_;
  filesystem::JournaledMap<pid_t, std::monostate> checked_processes_;
  /// Each counts as one open file in `readers_`.
  filesystem::JournaledMap<pid_t, std::monostate> guarded_engines_;
};

/// Call it before `connection` is closed.
void log_killed_readers(const KernelConnection& connection);

}  // namespace blobpool::fuse
