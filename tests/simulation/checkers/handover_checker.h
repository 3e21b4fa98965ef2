#pragma once

#include "blobpool/handover.h"
#include "simulation/model/pool_history.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// Checks the newest version of the catalog against the previous one: that a client has requested
/// each move and link, that a move is completed only with the old writers' final state, and that a
/// writer leaves an entry only by a move, or without a ref.
void check_catalog_change(Recorder& recorder, const PoolHistory& history);

/// Checks the newest transaction of `own` against the stored catalog: only a table's writer puts a
/// ref, and only a ref's writer drops it.
void check_table_writers(Recorder& recorder, const PoolHistory& history,
                         const NamespaceHistory& own, const Transaction& transaction);

/// Checks, after a successful call of promote(), that `own` has become a writer of each table.
void check_promotion(Recorder& recorder, const PoolHistory& history, const NamespaceHistory& own,
                     const CallStart& start, const Promotion& promotion);

/// True if the member may refuse to write `table`, because of a version of the catalog that is not
/// older than what its log had at `start`.
bool may_refuse_table(const PoolHistory& history, const NamespaceHistory& own,
                      const CallStart& start, const std::string& table);

}  // namespace blobpool::simulation
