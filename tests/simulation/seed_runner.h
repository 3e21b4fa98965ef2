#pragma once

#include <functional>

#include "simulation/recorder.h"

namespace blobpool::simulation {

/// Returns false to end the other runs, and to start no further one.
using ResultObserver = std::function<bool(std::uint64_t seed, const RunResult& result)>;

/// Calls `run` for `count` consecutive seeds, each in a child process, at most `job_count` at a
/// time. A child that aborts or spins is reported as a violation of its seed. `observe` runs in
/// this process, in the order of completion.
void run_seeds(std::uint64_t first_seed, std::uint64_t count, std::size_t job_count,
               const std::function<RunResult(std::uint64_t seed)>& run,
               const ResultObserver& observe);

}  // namespace blobpool::simulation
