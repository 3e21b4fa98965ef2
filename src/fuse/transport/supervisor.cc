#include "fuse/transport/supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <boost/asio/local/stream_protocol.hpp>
#include <csignal>

#include "base/clock.h"
#include "base/descriptor_passing.h"
#include "base/errors.h"
#include "base/hashing.h"
#include "base/log.h"
#include "base/service_manager.h"

namespace blobpool::fuse {
namespace {

constexpr int kBundleDescriptor = STDIN_FILENO;
constexpr int kListenerDescriptor = STDOUT_FILENO;
// A killed process keeps its files open until the kernel has freed its memory.
constexpr std::chrono::seconds kExitTimeout = 3s;
constexpr Duration kKillCheckInterval = 100ms;

int poll_descriptors(std::span<pollfd> descriptors, Duration timeout) {
  return static_cast<int>(TEMP_FAILURE_RETRY(
      ::poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout / 1ms))));
}

/// A negative timeout is infinite.
bool wait_until_readable(int socket, Duration timeout) {
  pollfd descriptor{.fd = socket, .events = POLLIN};
  return poll_descriptors({&descriptor, 1}, timeout) > 0;
}

/// It is in the abstract namespace, so that a member with a new state directory finds it too.
asio::local::stream_protocol::endpoint make_address(const std::filesystem::path& directory) {
  struct stat parent{};
  ::stat(directory.parent_path().c_str(), &parent);
  return fmt::format("{}blobpool-mount-{:x}-{:x}-{:x}", '\0', parent.st_dev, parent.st_ino,
                     compute_checksum(directory.filename().native()));
}

FileDescriptor make_socket() {
  return FileDescriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

bool has_same_user(int socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == ::geteuid();
}

void remove_stored_descriptor() {
  notify_service_manager(fmt::format("FDSTOREREMOVE=1\nFDNAME={}", kStoredDescriptorName));
}

/// Returns an errno value.
int spawn_supervisor(std::string directory, int bundle, int listener, pid_t& child) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  ::posix_spawn_file_actions_adddup2(&actions, bundle, kBundleDescriptor);
  ::posix_spawn_file_actions_adddup2(&actions, listener, kListenerDescriptor);
  // The reader of a pipe expects its end when the member exits.
  if (struct stat log{}; ::fstat(STDERR_FILENO, &log) != 0 || S_ISFIFO(log.st_mode))
    ::posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  std::string program = "blobpool";
  std::string command(kSupervisorCommand);
  const std::array<char*, 4> arguments{program.data(), command.data(), directory.data(), nullptr};
  const int error =
      ::posix_spawn(&child, "/proc/self/exe", &actions, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  return error;
}

/// Returns false if the connection must end. It receives the requests meanwhile, because a killed
/// client cannot exit without its replies.
bool wait_for_member(std::string_view directory) {
  const auto connection = KernelConnection::open(FileDescriptor(::dup(kBundleDescriptor)));
  if (!connection) return false;
  ConnectionHeader& header = connection->get_header();
  if (header.resume_timeout == 0s) return false;
  if (header.paused_at == TimePoint()) header.paused_at = get_boot_time();
  const int device = connection->get_device();
  std::vector<RequestPointer> requests = connection->get_slots().recover_requests();
  std::array descriptors{pollfd{.fd = kListenerDescriptor, .events = POLLIN},
                         pollfd{.fd = device, .events = 0}};
  while (get_boot_time() - header.paused_at < header.resume_timeout) {
    if (poll_descriptors(descriptors, kKillCheckInterval) > 0) return descriptors[1].revents == 0;
    while (const auto request = connection->get_slots().receive_request()) {
      if (is_unanswered(device, (*request)->id)) requests.push_back(*request);
    }
    std::erase_if(requests, [&](auto& request) { return release_killed_caller(device, *request); });
  }
  log_event(LogLevel::error, "mount_resume_timed_out",
            "no member has resumed mount={} within mount_resume_timeout={}s; its calls now fail",
            directory, to_seconds(header.resume_timeout));
  return false;
}

}  // namespace

int run_supervisor(std::string_view directory) {
  ::prctl(PR_SET_NAME, "blobpool-mount");
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);
  // A member that waits for this process's exit sees it as the end of its socket.
  FileDescriptor member;
  do {
    member = FileDescriptor(::accept(kListenerDescriptor, nullptr, nullptr));
    if (has_same_user(member.get()) &&
        send_descriptors(member.get(), std::array{kBundleDescriptor}))
      wait_until_readable(member.get(), -1ms);
  } while (wait_for_member(directory));
  remove_stored_descriptor();
  ::close(kBundleDescriptor);
  ::close(kListenerDescriptor);
  return 0;
}

Result<SupervisorLink> SupervisorLink::start(const std::filesystem::path& directory,
                                             const KernelConnection& connection) {
  const auto address = make_address(directory);
  const FileDescriptor listener = make_socket();
  SupervisorLink link;
  link.socket_ = make_socket();
  const bool is_connected = ::bind(listener.get(), address.data(), address.size()) == 0 &&
                            ::listen(listener.get(), SOMAXCONN) == 0 &&
                            ::connect(link.socket_.get(), address.data(), address.size()) == 0;
  const int error = is_connected ? spawn_supervisor(directory, connection.get_bundle(),
                                                    listener.get(), link.child_)
                                 : errno;
  if (error != 0) {
    return make_error(ErrorCode::internal, "cannot start the supervisor of mount={}: {}",
                      directory.native(), std::generic_category().message(error));
  }
  notify_service_manager(fmt::format("FDSTORE=1\nFDPOLL=0\nFDNAME={}", kStoredDescriptorName),
                         std::array{connection.get_bundle()});
  return link;
}

Result<SupervisorLink> SupervisorLink::attach(const std::filesystem::path& directory,
                                              std::unique_ptr<KernelConnection>& connection) {
  const auto address = make_address(directory);
  SupervisorLink link;
  link.socket_ = make_socket();
  const int socket = link.socket_.get();
  if (::connect(socket, address.data(), address.size()) != 0 && errno == ECONNREFUSED) return link;
  if (!has_same_user(socket) || !wait_until_readable(socket, kExitTimeout)) {
    return make_error(ErrorCode::conflict, "mount={} is in use by a running FUSE file system",
                      directory.native());
  }
  // There is no descriptor if the supervisor has just exited.
  for (FileDescriptor& bundle : receive_descriptors(socket))
    connection = KernelConnection::open(std::move(bundle));
  return link;
}

void SupervisorLink::stop_supervisor(const KernelConnection& connection) const {
  connection.get_header().resume_timeout = 0s;
  remove_stored_descriptor();
  ::shutdown(socket_.get(), SHUT_WR);
  std::ignore = wait_for_exit(kExitTimeout);
}

bool SupervisorLink::wait_for_exit(Duration timeout) const {
  pollfd descriptor{.fd = socket_.get(), .events = POLLRDHUP};
  if (socket_ && poll_descriptors({&descriptor, 1}, timeout) <= 0) return false;
  if (child_ != 0) ::waitpid(child_, nullptr, 0);
  return true;
}

}  // namespace blobpool::fuse
