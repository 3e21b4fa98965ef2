#pragma once

#include "simulation/model/pool_history.h"
#include "support/forwarding_store.h"

namespace blobpool::simulation {

/// Forwards to a process's store, and records in `history` which heads it has read after their
/// lease.
class ObservedStore final : public testing::ForwardingStore {
 public:
  ObservedStore(ObjectStore& store, ProcessHistory& history, Duration lease_ttl)
      : ForwardingStore(store), history_(history), lease_ttl_(lease_ttl) {}

  Task<Result<GetReply>> get_object(GetRequest request, RequestOptions options) override;

 private:
  ProcessHistory& history_;
  Duration lease_ttl_;
  /// The Date of the newest intact reply, by head key.
  std::map<std::string, WallTime> dates_;
};

}  // namespace blobpool::simulation
