#pragma once

namespace blobpool::cli {

/// Tells systemd that a service with Type=notify has started. Does nothing without $NOTIFY_SOCKET.
void notify_service_ready();

}  // namespace blobpool::cli
