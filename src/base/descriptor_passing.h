#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"

namespace blobpool {

/// Sends one message on a Unix socket. Returns false, and sets errno, if that fails.
bool send_descriptors(int socket, std::span<const int> descriptors, std::string_view payload = " ");
/// Returns the descriptors of one message, or none after an error. `flags` are those of recvmsg().
std::vector<FileDescriptor> receive_descriptors(int socket, int flags = 0);

}  // namespace blobpool
