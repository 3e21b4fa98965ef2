#include "fuse/transport/kernel_connection.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <ranges>

#include "base/descriptor_passing.h"
#include "base/errors.h"
#include "base/shared_memory.h"

namespace blobpool::fuse {
namespace {

/// A datagram socket accepts messages only from its peer.
bool connect_to_itself(int socket) {
  sockaddr_un storage{.sun_family = AF_UNIX};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  char byte = 0;
  return ::bind(socket, address, sizeof(sa_family_t)) == 0 &&
         ::getsockname(socket, address, &size) == 0 && ::connect(socket, address, size) == 0 &&
         ::recv(socket, &byte, 1, 0) < 0;
}

}  // namespace

Result<std::unique_ptr<KernelConnection>> KernelConnection::create(FileDescriptor device,
                                                                   int journal_file) {
  ::fcntl(device.get(), F_SETFL, O_NONBLOCK);
  std::vector<FileDescriptor> files(kFirstGuardIndex);
  files[kDeviceIndex] = std::move(device);
  ASSIGN_OR_RETURN(files[kSlotFileIndex],
                   create_memory_file("blobpool-requests", RequestSlots::kFileSize));
  files[kJournalFileIndex].reset(::fcntl(journal_file, F_DUPFD_CLOEXEC, 0));
  auto connection = std::make_unique<KernelConnection>(
      FileDescriptor(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)),
      std::move(files));
  connection->get_header().version = RequestSlots::kVersion;
  if (connect_to_itself(connection->get_bundle()) && connection->send_files()) return connection;
  return make_error(ErrorCode::internal, "cannot share the FUSE connection: {}",
                    std::generic_category().message(errno));
}

std::unique_ptr<KernelConnection> KernelConnection::open(FileDescriptor bundle) {
  std::vector<FileDescriptor> files = receive_descriptors(bundle.get(), MSG_PEEK);
  if (files.size() < kFirstGuardIndex) return nullptr;
  return std::make_unique<KernelConnection>(std::move(bundle), std::move(files));
}

KernelConnection::KernelConnection(FileDescriptor bundle, std::vector<FileDescriptor> files)
    : bundle_(std::move(bundle)),
      files_(std::move(files)),
      slots_(std::make_shared<RequestSlots>(get_device(), get_slot_file())) {}

bool KernelConnection::add_guard() {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) return false;
  for (const int socket : sockets) files_.emplace_back(socket);
  if (send_descriptors(sockets[0], std::array{get_device()}) && send_files()) return true;
  files_.resize(files_.size() - sockets.size());
  return false;
}

// The bundle is never empty. A process that was killed here has left two messages in it.
bool KernelConnection::send_files() const {
  const std::string name = fmt::format("{} {}", ::getpid(), files_.size());
  const auto descriptors =
      files_ | std::views::transform(&FileDescriptor::get) | std::ranges::to<std::vector>();
  if (!send_descriptors(get_bundle(), descriptors, name)) return false;
  std::string first_name(name.size(), '\0');
  while (::recv(get_bundle(), first_name.data(), first_name.size(), MSG_PEEK) > 0 &&
         first_name != name) {
    receive_descriptors(get_bundle());
  }
  return true;
}

}  // namespace blobpool::fuse
