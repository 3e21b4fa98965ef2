#pragma once

#include "maintenance/repair/log_recovery.h"

namespace blobpool::gc {

/// Completes the recovered log of namespace `id`. Each table is taken from one member: the one that
/// has applied the most of that log to it, apart from its own drops. A void snapshot keeps each
/// other part whose drop by `id` is unproven. Adds the members and the tables to `report`.
Task<Status> promote_replicas(Job& job, NamespaceId id, bool is_dry_run, RecoveredLog& log,
                              RepairedNamespace& report);

}  // namespace blobpool::gc
