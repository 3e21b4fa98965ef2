#include "fuse/reader_guard.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/errors.h"
#include "base/log.h"
#include "fuse/thread_status.h"

namespace blobpool::fuse {
namespace {

bool send_descriptor(const std::array<int, 2>& sockets, int descriptor) {
  char byte = 0;
  iovec payload{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  const msghdr message{.msg_iov = &payload,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof(int));
  return ::sendmsg(sockets[0], &message, MSG_NOSIGNAL) == 1;
}

/// Unlike setresuid(), it affects only the calling thread.
bool set_real_user(uid_t user) { return ::syscall(SYS_setresuid, user, -1, -1) == 0; }

// The kernel sends the signal only if the caller of F_SETOWN had the process's user ID. It exempts
// root only outside user namespaces.
bool set_hangup_signal(const std::array<int, 2>& sockets, pid_t process) {
  const uid_t own_user = ::getuid();
  if (!set_real_user(read_thread_status(process).user)) return false;
  const absl::Cleanup restore_user = [&] { set_real_user(own_user); };
  return std::ranges::all_of(sockets, [&](int socket) {
    return ::fcntl(socket, F_SETOWN, process) == 0 && ::fcntl(socket, F_SETSIG, SIGKILL) == 0 &&
           ::fcntl(socket, F_SETFL, O_ASYNC) == 0;
  });
}

}  // namespace

ReaderGuard::Reader::~Reader() {
  for (const int socket : sockets) ::close(socket);
}

filesystem::FileResult<pid_t> ReaderGuard::add_reader(int device, pid_t thread) {
  const pid_t process = find_process(thread);
  Reader& reader = readers_[process];
  if (++reader.open_count > 1) return process;
  if (process != 0 &&
      ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, reader.sockets.data()) == 0 &&
      send_descriptor(reader.sockets, device) && set_hangup_signal(reader.sockets, process)) {
    return process;
  }
  const int error = process == 0 ? EPERM : errno;
  log_event(LogLevel::error, "mount_reader_refused",
            "the member cannot ensure that thread={} ends with it: {}; run the member as root or "
            "as ClickHouse's user, and in ClickHouse's PID namespace or a parent of it",
            thread, std::generic_category().message(error));
  remove_reader(process);
  return filesystem::make_errno(error);
}

void ReaderGuard::remove_reader(pid_t process) {
  const auto reader = readers_.find(process);
  if (reader == readers_.end() || --reader->second.open_count > 0) return;
  for (const int socket : reader->second.sockets) ::fcntl(socket, F_SETFL, 0);
  readers_.erase(reader);
}

filesystem::FileStatus ReaderGuard::check_reader(int device, pid_t thread) {
  if (find_process(thread) == checked_process_) return {};
  ASSIGN_OR_RETURN(checked_process_, add_reader(device, thread));
  remove_reader(checked_process_);
  return {};
}

void ReaderGuard::kill_readers() {
  for (const auto& [process, reader] : readers_) {
    log_event(LogLevel::warning, "mount_reader_killed",
              "pid={} had a column of a wide ClickHouse part open when the mount ended", process);
  }
  readers_.clear();
}

}  // namespace blobpool::fuse
