#include "base/service_manager.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstdlib>

#include "base/descriptor_passing.h"
#include "base/log.h"

namespace blobpool {
namespace {

constexpr int kFirstPassedDescriptor = 3;

std::string_view get_variable(const char* name) {
  const char* value = ::secure_getenv(name);
  return value != nullptr ? value : "";
}

}  // namespace

void notify_service_manager(std::string_view message, std::span<const int> descriptors) {
  const std::string_view path = get_variable("NOTIFY_SOCKET");
  if (path.empty()) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const socklen_t size =
      offsetof(sockaddr_un, sun_path) + path.copy(address.sun_path, sizeof(address.sun_path));
  if (path.starts_with('@')) address.sun_path[0] = '\0';  // The abstract namespace.
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), size) != 0 ||
      !send_descriptors(socket.get(), descriptors, message)) {
    log_event(LogLevel::error, "service_notification_failed", "NOTIFY_SOCKET={}: {}", path,
              std::generic_category().message(errno));
  }
}

FileDescriptor take_stored_descriptor(std::string_view name) {
  if (get_variable("LISTEN_PID") != std::to_string(::getpid()) ||
      get_variable("LISTEN_FDNAMES") != name) {
    return {};
  }
  ::fcntl(kFirstPassedDescriptor, F_SETFD, FD_CLOEXEC);
  return FileDescriptor(kFirstPassedDescriptor);
}

}  // namespace blobpool
