#pragma once

#include "format/head.h"
#include "pool/pool.h"
#include "refs/runs/record_scanner.h"

// All that src/refs knows of format version 1.

namespace blobpool {

/// Rewrites the mutable objects and the checkpoints of a pool of version 1, so that release 0.1.0
/// refuses the pool: its collector can publish nothing, and its members lose their leases. Does
/// nothing on a current pool. Several processes may call it at once, and again after an error.
Task<Status> convert_pool(Pool& pool);

/// Visits the refs of Checkpoint::shards. Commands read those before the conversion, and the
/// conversion of release 0.2.0 has left them in the heads of members that have not written since.
Task<Status> read_ref_shards(Pool& pool, const Head& head, RequestOptions options,
                             RefVisitor visit);

}  // namespace blobpool
