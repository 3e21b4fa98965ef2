#pragma once

#include "simulation/model/pool_history.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// Checks that the newest transaction of `follower`, which advances `cursor`, equals a merge with
/// the source's committed state at that cursor. So it is atomic, complete and adds nothing of its
/// own. With a partial cursor, the merge covers the tables that it changes. Records what the
/// transaction has seen without putting it.
void check_replicated_transaction(Recorder& recorder, PoolHistory& history,
                                  NamespaceHistory& follower, const ProcessHistory& writer,
                                  const Transaction& transaction, const FollowCursor& cursor);

/// Checks that the newest transaction of `own` sets the follow rules that a client has requested,
/// or applies the change of the configuration.
void check_follow_rules(Recorder& recorder, const NamespaceHistory& own,
                        const ProcessHistory& writer);

/// Empty if the namespace has committed all that its rules replicate from the current members, and
/// all that its successors have of the tables that it has handed over.
std::string find_lag(const PoolHistory& history, const NamespaceHistory& follower);

}  // namespace blobpool::simulation
