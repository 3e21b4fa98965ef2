#pragma once

#include "maintenance/repair/log_recovery.h"

namespace blobpool::gc {

/// Completes the recovered log of namespace `id`. Each table is taken from the follower that has
/// applied the most of that log. In the other tables, replicas are taken from their origins. Own
/// refs that are still unknown are taken from any member. Adds the members and the tables to
/// `report`.
Task<Status> merge_replicas(Job& job, NamespaceId id, bool is_dry_run, RecoveredLog& log,
                            RepairedNamespace& report);

}  // namespace blobpool::gc
