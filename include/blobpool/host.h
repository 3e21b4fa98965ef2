#pragma once

#include <memory>
#include <string>
#include <vector>

#include "blobpool/bytes.h"

namespace blobpool {

/// What runs beside a member, such as a mount or a database, as other members reach it. The methods
/// are called on the member's thread, and must not block it.
class MemberHost {
 public:
  virtual ~MemberHost() = default;

  /// Commits whatever followers need to show every write that the host has acknowledged.
  virtual Task<Status> publish_acknowledged_writes() = 0;
  /// Before the handover of `tables`: lets the writes that the host has begun end, for a bounded
  /// time. The host begins no further one while the result exists.
  virtual Task<std::shared_ptr<void>> pause_writes(std::vector<std::string> /*tables*/) {
    co_return nullptr;
  }
  /// Answers another member's Member::call_peer_host().
  virtual Task<Result<Bytes>> handle_peer_call(Bytes request) = 0;
};

}  // namespace blobpool
