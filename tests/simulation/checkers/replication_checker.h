#pragma once

#include "simulation/model/pool_history.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// Checks that the newest transaction of `writer`, which advances `cursor`, equals a merge with the
/// source's committed state at that cursor. So it is atomic, complete and adds nothing of its own.
/// With a partial cursor, the merge covers the tables that it changes. Records what the transaction
/// has seen without putting it.
void check_replicated_transaction(Recorder& recorder, PoolHistory& history,
                                  const ProcessHistory& writer, const Transaction& transaction,
                                  const FollowCursor& cursor);

/// True if the namespace has committed all that `rules` replicate from the current members.
bool has_converged(const PoolHistory& history, const NamespaceHistory& follower,
                   const std::vector<FollowRule>& rules);

}  // namespace blobpool::simulation
