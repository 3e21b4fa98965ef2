#pragma once

#include "maintenance/member_drop/pool_view.h"

namespace blobpool::gc {

/// What `member drop` has yet to do with the tables of the departing members.
struct PendingSteps {
  /// Applies to the members with a valid log.
  bool has_promotion = false;
  bool has_discard = false;
  /// Applies to the others, after their retirement.
  bool has_replica_promotion = false;
};

/// Succeeds if, after `steps`, no remaining member has a ref that a departing member writes, and
/// none has to read a departing member's log. Fails with a transient error if running members are
/// about to establish that, and otherwise with `conflict`.
Task<Status> check_member_drop(Job& job, const PoolView& view, PendingSteps steps);

}  // namespace blobpool::gc
