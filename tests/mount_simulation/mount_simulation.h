#pragma once

#include <span>

#include "mount_simulation/recording.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// Replays `recordings` concurrently on a writer's mount, while a follower's schema agent loads the
/// tables, under pauses, kills and store faults. The result depends on the arguments alone.
RunResult run_mount_simulation(std::span<const Recording> recordings, std::uint64_t seed,
                               bool is_verbose);

}  // namespace blobpool::simulation
