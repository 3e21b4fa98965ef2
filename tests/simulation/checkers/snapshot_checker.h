#pragma once

#include "simulation/checkers/write_checker.h"

// A large snapshot is copied before its commit, from what the member shows: a committed state and
// the relinks that are pending.

namespace blobpool::simulation {

/// True if the newest transaction of `own` creates the snapshot that `write` requests, from a state
/// that the member has shown during the call.
bool is_attached_snapshot(const PoolHistory& history, const TrackedWrite& write,
                          const NamespaceHistory& own);

/// True if `write` creates a snapshot, and a pending relink can have made one of its parts
/// conflicted.
bool may_save_conflicted_part(const RefCatalog& catalog, const TrackedWrite& write,
                              const NamespaceHistory& own, const CallStart& start);

}  // namespace blobpool::simulation
