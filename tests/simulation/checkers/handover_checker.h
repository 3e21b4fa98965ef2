#pragma once

#include "blobpool/handover.h"
#include "simulation/model/pool_history.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// Checks the newest transaction of `own`: that a client has requested each of its handovers, that
/// a new writer accepts a handover only with the old writer's state, and that no member writes a
/// table that it has handed over.
void check_handovers(Recorder& recorder, const PoolHistory& history, const NamespaceHistory& own,
                     const Transaction& transaction);

/// Checks, after a successful call of promote(), that `own` has accepted a handover of each table.
void check_promotion(Recorder& recorder, const NamespaceHistory& own, const Promotion& promotion);

/// True if the member may refuse to write `table`, because it had handed it over at some time since
/// `start`.
bool may_refuse_table(const PoolHistory& history, const NamespaceHistory& own,
                      const CallStart& start, const std::string& table);

}  // namespace blobpool::simulation
