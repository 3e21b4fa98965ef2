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

pid_t get_signal_owner(std::span<const FileDescriptor> sockets) {
  return ::fcntl(sockets.front().get(), F_GETOWN);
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
      file_system_(file_system),
      readers_(file_system.get_journal(), "readers"),
      checked_processes_(file_system.get_journal(), "engines"),
      guarded_engines_(file_system.get_journal(), "guarded_engines") {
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
  if (const pid_t engine = file_system.get_engine_process(); engine > 0 && is_running(engine))
    std::ignore = guard_engine(engine);
}

filesystem::FileStatus ReaderGuard::guard_engine(pid_t process) {
  // The kernel reports no owner once that has exited, even if another process has its ID.
  for (const auto& [engine, unused] : auto(guarded_engines_.get_map())) {
    if (get_signal_owner(connection_.get_guard(readers_.get_map().at(engine).guard_index)) ==
        engine)
      continue;
    remove_reader(engine);
    guarded_engines_.erase(engine);
  }
  if (guarded_engines_.contains(process)) return {};
  RETURN_IF_ERROR(add_reader(process));
  guarded_engines_.try_emplace(process);
  return {};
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
  const pid_t process = find_process(thread);
  if (process == file_system_.get_engine_process()) RETURN_IF_ERROR(guard_engine(process));
  if (checked_processes_.contains(process)) return {};
  RETURN_IF_ERROR(add_reader(thread));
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
    const pid_t process = get_signal_owner(connection.get_guard(index));
    if (process <= 0) continue;
    log_event(LogLevel::warning, "mount_reader_killed",
              "pid={} ends with the mount: it is ClickHouse, or has a column of a wide part open",
              process);
  }
}

}  // namespace blobpool::fuse
