#include "base/descriptor_passing.h"

#include <sys/socket.h>

#include <cstring>
#include <string>

namespace blobpool {
namespace {

// The kernel's SCM_MAX_FD.
constexpr std::size_t kMaxDescriptorCount = 253;

}  // namespace

bool send_descriptors(int socket, std::span<const int> descriptors, std::string_view payload) {
  std::string bytes(payload);
  iovec segment{bytes.data(), bytes.size()};
  std::vector<char> control(CMSG_SPACE(descriptors.size_bytes()));
  const msghdr message{.msg_iov = &segment,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = descriptors.empty() ? 0 : control.size()};
  if (cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    *header = {CMSG_LEN(descriptors.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  return ::sendmsg(socket, &message, MSG_NOSIGNAL) > 0;
}

std::vector<FileDescriptor> receive_descriptors(int socket, int flags) {
  char byte = 0;
  iovec segment{&byte, 1};
  std::vector<char> control(CMSG_SPACE(kMaxDescriptorCount * sizeof(int)));
  msghdr message{.msg_iov = &segment,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (::recvmsg(socket, &message, flags | MSG_CMSG_CLOEXEC) <= 0) return {};
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr) return {};
  std::vector<int> values((header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
  std::memcpy(values.data(), CMSG_DATA(header), values.size() * sizeof(int));
  std::vector<FileDescriptor> descriptors(values.begin(), values.end());
  if ((message.msg_flags & MSG_CTRUNC) != 0) descriptors.clear();
  return descriptors;
}

}  // namespace blobpool
