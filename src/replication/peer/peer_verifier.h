#pragma once

#include <map>

#include "base/concurrency.h"
#include "format/head.h"
#include "pool/pool.h"

namespace blobpool {

/// A process that has mounted a namespace.
struct PeerIdentity {
  NamespaceId namespace_id{};
  /// Zero if the process has not mounted one.
  std::uint64_t instance_id = 0;

  friend auto operator<=>(const PeerIdentity&, const PeerIdentity&) = default;
};

/// Checks that a peer's mount was written to this process's bucket.
///
/// A copy of a pool has the same secret, ids and addresses, and perhaps the same bucket name. But a
/// process on the copy mounts after the copy was made, so no head of the original ever names it.
/// Two processes that have each verified the other therefore use the same objects.
class PeerVerifier {
 public:
  explicit PeerVerifier(Pool& pool) : pool_(pool) {}

  /// Saves the request that verifies the holder of `head`, which was read from the bucket.
  void add_holder(const Head& head) { holders_[head.namespace_id] = head.holder; }
  /// Returns nullptr unless `peer` is verified.
  [[nodiscard]] const Holder* find_holder(const PeerIdentity& peer) const;

  /// Costs one GET for each new process. Every error is transient.
  Task<Status> verify_peer(PeerIdentity peer, TimePoint deadline);

 private:
  Task<> read_holder(PeerIdentity peer);

  Pool& pool_;
  std::map<NamespaceId, Holder> holders_;
  /// Verifications in progress, and recent refusals.
  std::map<PeerIdentity, Future<Status>> results_;
};

}  // namespace blobpool
