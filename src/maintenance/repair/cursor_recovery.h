#pragma once

#include "maintenance/repair/log_recovery.h"

namespace blobpool::gc {

/// Returns the cursors for the rebuilt head of `member`, sorted by source: one for each dropped
/// member whose refs it may lack. Without it, the collector releases those refs, and no follow rule
/// imports them. Adds to `report` the sources whose follow rules may be lost.
Task<Result<std::vector<FollowCursor>>> recover_cursors(Job& job, const Registration& member,
                                                        const RecoveredLog& log,
                                                        RepairedNamespace& report);

}  // namespace blobpool::gc
