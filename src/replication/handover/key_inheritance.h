#pragma once

#include <vector>

#include "format/head.h"
#include "format/log.h"
#include "pool/pool.h"
#include "refs/state/namespace_summary.h"

namespace blobpool {

/// Copies the keys that a promotion would inherit from `head`, and the gaps of its history, to an
/// object that outlives its log. Call it before retiring that version. An unreadable log is no
/// error.
Task<Status> save_recent_keys(Pool& pool, Head head);

/// Returns the idempotency records that the old writers of `handovers` committed in the
/// kInheritedKeyWindow before their last one. A log that is damaged contributes none, and that of a
/// dropped member only the transactions that the new writer's summary, `own`, reflects.
Task<Result<std::vector<IdempotencyRecord>>> load_inherited_keys(Pool& pool,
                                                                 std::vector<Handover> handovers,
                                                                 const NamespaceSummary& own);

}  // namespace blobpool
