#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "base/log.h"
#include "simulation/seed_runner.h"
#include "simulation/simulation.h"
#include "simulation/temporary_directory.h"

namespace blobpool::simulation {
namespace {

RunResult run_seed(std::uint64_t seed) {
  set_log_level(LogLevel::off);
  return run_simulation(generate_scenario(seed));
}

// The replay has another heap, so an order that depends on addresses changes the digest.
TEST(ReplayTest, SeedReplaysExactlyInAnotherProcess) {
  constexpr std::uint64_t kSeedCount = 20;
  std::map<std::uint64_t, RunResult> results;
  run_seeds(1, kSeedCount, 2, run_seed, [&](std::uint64_t seed, const RunResult& result) {
    return results.emplace(seed, result).second;
  });

  std::set<std::uint64_t> digests;
  for (const auto& [seed, expected] : results) {
    const RunResult replay = run_seed(seed);
    EXPECT_EQ(replay.digest, expected.digest) << "seed=" << seed;
    EXPECT_EQ(replay.probe_counts, expected.probe_counts) << "seed=" << seed;
    digests.insert(replay.digest);
  }
  EXPECT_EQ(digests.size(), kSeedCount);
}

TEST(ReplayTest, AbortedRunIsReportedWithItsSeed) {
  std::map<std::uint64_t, std::string> checks;
  const auto abort_second_seed = [](std::uint64_t seed) -> RunResult {
    if (seed == 2) std::_Exit(1);
    return {};
  };
  run_seeds(1, 3, 2, abort_second_seed, [&](std::uint64_t seed, const RunResult& result) {
    if (result.violation) checks[seed] = result.violation->check;
    return true;
  });
  EXPECT_EQ(checks, (std::map<std::uint64_t, std::string>{{2, "process_aborted"}}));
}

TEST(ReplayTest, AbortedRunLeavesNoTemporaryDirectory) {
  const auto abort_run = [](std::uint64_t) -> RunResult {
    create_temporary_directory();
    std::_Exit(1);
  };
  // Runs as a seed itself, to have a TMPDIR that no other test uses.
  const auto find_leak = [&](std::uint64_t) -> RunResult {
    run_seeds(1, 2, 2, abort_run, [](std::uint64_t, const RunResult&) { return true; });
    if (std::filesystem::is_empty(std::filesystem::temp_directory_path())) return {};
    return {Violation{"directory_leak", "TMPDIR is not empty"}};
  };
  run_seeds(1, 1, 1, find_leak, [](std::uint64_t, const RunResult& result) {
    EXPECT_FALSE(result.violation);
    return true;
  });
}

}  // namespace
}  // namespace blobpool::simulation
