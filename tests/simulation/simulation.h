#pragma once

#include "simulation/recorder.h"
#include "simulation/scenario.h"

namespace blobpool::simulation {

/// Runs a random workload under random faults, and then checks recovery, convergence and
/// reclamation. The result depends on `scenario` alone.
RunResult run_simulation(const Scenario& scenario);

}  // namespace blobpool::simulation
