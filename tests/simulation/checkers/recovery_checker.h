#pragma once

#include "simulation/model/pool_history.h"
#include "simulation/recorder.h"

// The kinds of transactions that change refs without a client's request. Each function takes
// the newest transaction of `own`.

namespace blobpool::simulation {

/// True if it only drops parts that a fault has damaged for good, as a repair does.
bool is_drop_of_lost_parts(const PoolHistory& history, const Transaction& transaction);

/// True if it follows a rollback, and only gives refs new versions. Then records that it drops the
/// refs that the rollback has lost, and checks that lost transactions had dropped the others.
bool record_reissue(Recorder& recorder, const PoolHistory& history, NamespaceHistory& own,
                    const Transaction& transaction);

}  // namespace blobpool::simulation
