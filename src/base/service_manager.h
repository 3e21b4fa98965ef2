#pragma once

#include <span>
#include <string_view>

#include "base/file_descriptor.h"

namespace blobpool {

/// As sd_pid_notify_with_fds(3). Does nothing unless systemd has started this process.
void notify_service_manager(std::string_view message, std::span<const int> descriptors = {});
/// Returns the descriptor that systemd has passed from its store, if that has just one, `name`.
/// Call it once.
FileDescriptor take_stored_descriptor(std::string_view name);

}  // namespace blobpool
