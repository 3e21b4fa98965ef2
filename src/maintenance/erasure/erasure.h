#pragma once

#include "gc/leader/leader.h"
#include "maintenance/member_client.h"

namespace blobpool::gc {

/// See CollectionOptions::is_erasure. A dry run only checks for retainers.
Task<Result<CollectionResult>> erase_dropped_bytes(SharedState& shared, Leader& leader,
                                                   MemberClient& members,
                                                   const CollectorTuning& tuning,
                                                   CollectionOptions options);

}  // namespace blobpool::gc
