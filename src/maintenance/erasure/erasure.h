#pragma once

#include "gc/leader/leader.h"
#include "maintenance/member_client.h"

namespace blobpool::gc {

/// See CollectionOptions::is_erasure.
Task<Result<CollectionResult>> erase_dropped_bytes(SharedState& shared, Leader& leader,
                                                   MemberClient& members,
                                                   const CollectorTuning& tuning,
                                                   CollectionOptions options);

}  // namespace blobpool::gc
