#pragma once

#include "pool/pool.h"

namespace blobpool {

/// Rewrites the mutable objects of a pool of an older format version, so that every older program
/// refuses the pool: its collector can publish nothing, and its members lose their leases. Does
/// nothing on a current pool. Several processes may call it at once, and again after an error.
Task<Status> migrate_pool(Pool& pool, RequestOptions options);

}  // namespace blobpool
