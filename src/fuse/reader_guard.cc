#include "fuse/reader_guard.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/errors.h"
#include "base/log.h"
#include "fuse/thread_status.h"

namespace blobpool::fuse {
namespace {

bool has_hangup_signal(std::span<const FileDescriptor> sockets) {
  return (::fcntl(sockets.front().get(), F_GETFL) & O_ASYNC) != 0;
}

/// Unlike setresuid(), it affects only the calling thread.
bool set_real_user(uid_t user) { return ::syscall(SYS_setresuid, user, -1, -1) == 0; }

// The kernel sends the signal only if the caller of F_SETOWN had the process's user ID. It exempts
// root only outside user namespaces.
bool set_hangup_signal(std::span<const FileDescriptor> sockets, pid_t process) {
  const uid_t own_user = ::getuid();
  if (!set_real_user(read_thread_status(process).user)) return false;
  const absl::Cleanup restore_user = [&] { set_real_user(own_user); };
  return std::ranges::all_of(sockets, [&](const FileDescriptor& descriptor) {
    const int socket = descriptor.get();
    return ::fcntl(socket, F_SETOWN, process) == 0 && ::fcntl(socket, F_SETSIG, SIGKILL) == 0 &&
           ::fcntl(socket, F_SETFL, O_ASYNC) == 0;
  });
}

}  // namespace

filesystem::FileResult<pid_t> ReaderGuard::add_reader(pid_t thread) {
  const pid_t process = find_process(thread);
  Reader& reader = readers_[process];
  if (++reader.open_count > 1) return process;
  std::size_t& index = reader.guard_index;
  while (index < connection_.get_guard_count() && has_hangup_signal(connection_.get_guard(index)))
    ++index;
  if (process != 0 && (index < connection_.get_guard_count() || connection_.add_guard()) &&
      set_hangup_signal(connection_.get_guard(index), process)) {
    return process;
  }
  const int error = process == 0 ? EPERM : errno;
  log_event(LogLevel::error, "mount_reader_refused",
            "the member cannot ensure that thread={} ends with it: {}; run the member as root or "
            "as ClickHouse's user, and in ClickHouse's PID namespace or a parent of it",
            thread, std::generic_category().message(error));
  readers_.erase(process);
  return filesystem::make_errno(error);
}

void ReaderGuard::remove_reader(pid_t process) {
  const auto reader = readers_.find(process);
  if (reader == readers_.end() || --reader->second.open_count > 0) return;
  for (const FileDescriptor& socket : connection_.get_guard(reader->second.guard_index))
    ::fcntl(socket.get(), F_SETFL, 0);
  readers_.erase(reader);
}

filesystem::FileStatus ReaderGuard::check_reader(pid_t thread) {
  if (find_process(thread) == checked_process_) return {};
  ASSIGN_OR_RETURN(checked_process_, add_reader(thread));
  remove_reader(checked_process_);
  return {};
}

void log_killed_readers(const KernelConnection& connection) {
  for (std::size_t index = 0; index < connection.get_guard_count(); ++index) {
    if (!has_hangup_signal(connection.get_guard(index))) continue;
    const pid_t process = ::fcntl(connection.get_guard(index).front().get(), F_GETOWN);
    log_event(LogLevel::warning, "mount_reader_killed",
              "pid={} had a column of a wide ClickHouse part open when the mount ended", process);
  }
}

}  // namespace blobpool::fuse
