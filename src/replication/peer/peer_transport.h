#pragma once

#include <string>

#include "blobpool/bytes.h"
#include "blobpool/time.h"

namespace blobpool {

/// Carries one message to another member's Member::handle_peer_message(), and its reply back.
class PeerTransport {
 public:
  virtual ~PeerTransport() = default;

  /// Makes one attempt, and returns by `deadline`. The error is `not_mounted` if a member answers
  /// that its pool is not open, and otherwise `storage_unavailable`.
  virtual Task<Result<Bytes>> exchange_message(std::string address, Bytes message,
                                               TimePoint deadline) = 0;
};

}  // namespace blobpool
