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

void clear_hangup_signal(std::span<const FileDescriptor> sockets) {
  for (const FileDescriptor& socket : sockets) ::fcntl(socket.get(), F_SETFL, 0);
}

bool is_running(pid_t process) {
  return find_running_process(process) != filesystem::kExitedProcess;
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

ReaderGuard::ReaderGuard(KernelConnection& connection, filesystem::FileSystem& file_system)
    : connection_(connection),
      readers_(file_system.get_journal(), "readers"),
      checked_processes_(file_system.get_journal(), "engines") {
  // The previous process may have changed a guard after its last flush.
  for (std::size_t index = 0; index < connection.get_guard_count(); ++index) {
    const auto reader =
        std::ranges::find(readers_, index, [](auto& entry) { return entry.second.guard_index; });
    if (reader == readers_.end()) {
      clear_hangup_signal(connection.get_guard(index));
    } else if (!has_hangup_signal(connection.get_guard(index))) {
      set_hangup_signal(connection.get_guard(index), reader->first);
    }
  }
}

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
  clear_hangup_signal(connection_.get_guard(reader->second.guard_index));
  readers_.erase(reader);
}

filesystem::FileStatus ReaderGuard::check_reader(pid_t thread) {
  if (checked_processes_.contains(find_process(thread))) return {};
  ASSIGN_OR_RETURN(const pid_t process, add_reader(thread));
  remove_reader(process);
  checked_processes_.erase_if([](const auto& entry) { return !is_running(entry.first); });
  checked_processes_.try_emplace(process);
  return {};
}

bool ReaderGuard::has_running_engine() const {
  return std::ranges::any_of(checked_processes_ | std::views::keys, is_running);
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
