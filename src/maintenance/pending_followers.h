#pragma once

#include "format/pool.h"
#include "gc/round/head_set.h"
#include "refs/state/namespace_summary.h"

namespace blobpool::gc {

/// False if `source` has had a replica, whose drop a follower would apply, or is unreadable.
Task<Result<bool>> has_only_own_versions(Job& job, const MemberHead& source);

/// The cursor of a repaired member with `summary` that may have followed the dropped `source`. It
/// has no filter checksum, so the member compares whole states.
FollowCursor make_comparison_cursor(const NamespaceSummary& summary, const Head& source);

/// Makes the head of every member whose stored rules select `source` record a cursor for it. Only
/// then does the collector retain a dropped member's log for a follower, and that follower apply
/// it.
///
/// Call it before retiring `source`. Fences the heads that have no live holder, and fails with a
/// transient error while a live one has yet to record its cursor. Skips damaged members.
Task<Status> record_pending_followers(Job& job, Registration source, Head source_head);

}  // namespace blobpool::gc
