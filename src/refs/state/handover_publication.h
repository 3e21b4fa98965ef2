#pragma once

#include "pool/pool.h"
#include "refs/state/handover_set.h"

namespace blobpool {

/// Adds `handovers` to the pool's state, where they outlive a log that is dropped, damaged or
/// rolled back. Refreshes the cached state in any case.
Task<Status> publish_handovers(Pool& pool, HandoverSet handovers, RequestOptions options);

}  // namespace blobpool
