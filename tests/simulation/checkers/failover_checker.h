#pragma once

#include "simulation/model/pool_history.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// Call it when `successor` starts to replace a member that it considers silent. Fails if the
/// holder of `old_writer` has run since `start_time`, and no message between the two was disturbed
/// since.
void check_failover_cause(Recorder& recorder, const PoolHistory& history,
                          const ProcessHistory& successor, const std::string& old_writer,
                          TimePoint start_time);

}  // namespace blobpool::simulation
