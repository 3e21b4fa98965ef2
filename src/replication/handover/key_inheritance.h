#pragma once

#include <vector>

#include "format/log.h"
#include "pool/pool.h"

namespace blobpool {

/// Returns the idempotency records that the old writers of `handovers` committed in the
/// kInheritedKeyWindow before their last one. A log that is damaged or freed contributes none.
Task<Result<std::vector<IdempotencyRecord>>> load_inherited_keys(Pool& pool,
                                                                 std::vector<Handover> handovers);

}  // namespace blobpool
