#pragma once

#include "maintenance/repair/log_recovery.h"

namespace blobpool::gc {

/// Returns the cursors for the rebuilt head of `member`, sorted by source: one for each dropped
/// member that it has followed, or may have followed and that has no replicas to drop. Without a
/// cursor, the collector releases that member's refs, and no follow rule imports them. Adds to
/// `report` the sources whose replicas may be lost.
/// `is_head_current` means that `log.head` is the last version of the head.
Task<Result<std::vector<FollowCursor>>> recover_cursors(Job& job, const Registration& member,
                                                        const RecoveredLog& log,
                                                        bool is_head_current,
                                                        RepairedNamespace& report);

}  // namespace blobpool::gc
