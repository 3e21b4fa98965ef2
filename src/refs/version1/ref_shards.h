#pragma once

#include "format/head.h"
#include "pool/pool.h"
#include "refs/runs/record_scanner.h"

// All that src/refs knows of format version 1.

namespace blobpool {

/// Visits the refs of Checkpoint::shards. Commands read those before the upgrade, and the
/// upgrade of release 0.2.0 has left them in the heads of members that have not written since.
Task<Status> read_ref_shards(Pool& pool, const Head& head, RequestOptions options,
                             RefVisitor visit);

}  // namespace blobpool
