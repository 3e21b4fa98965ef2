#pragma once

#include <vector>

#include "format/head.h"
#include "format/log.h"
#include "pool/pool.h"
#include "replication/handover/handover_client.h"

namespace blobpool {

/// Returns the idempotency records that the old writers of `releases` committed in the
/// kInheritedKeyWindow before their last one. A log that is damaged or retired contributes none.
Task<Result<std::vector<IdempotencyRecord>>> load_inherited_keys(Pool& pool,
                                                                 std::vector<Release> releases);

}  // namespace blobpool
