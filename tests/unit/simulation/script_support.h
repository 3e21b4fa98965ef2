#pragma once

#include <gtest/gtest.h>

#include "base/log.h"
#include "simulation/checkers/liveness_checker.h"

namespace blobpool::simulation {

/// Member "a" is the source of member "b".
inline Scenario make_pair_scenario(bool is_following = true) {
  set_log_level(LogLevel::off);
  Scenario scenario{.members = {{.name = "a"}, {.name = "b"}}};
  if (is_following) scenario.members.back().follow_rules = {{"a"}};
  scenario.tuning = {.chunk_size = 256, .pack_size = 512};
  return scenario;
}

/// An insert of `byte_count` bytes that are unique to `seed`.
inline Write make_insert(const std::string& part, std::uint64_t seed,
                         std::size_t byte_count = 100) {
  return {{InsertStep{{kTables.front(), part}}}, {.files = {{"file", {seed, byte_count}}}}, part};
}

/// Calls `Client::attempt_write()` on the server's runtime.
inline Task<Result<Acknowledgement>> attempt_write(SimulatedCluster& cluster, Server& server,
                                                   Write& write) {
  Client client(cluster, server);
  co_return co_await server.get_runtime().call(client.attempt_write(write));
}

/// Starts a process of each member, and returns once all are live.
inline Task<> start_members(SimulatedCluster& cluster, LivenessChecker& liveness) {
  for (MemberScenario& member : cluster.get_scenario().members) cluster.start_server(member);
  co_await liveness.check_convergence();
}

inline ::testing::AssertionResult has_no_violation(const RunResult& result) {
  if (!result.violation) return ::testing::AssertionSuccess();
  return ::testing::AssertionFailure()
         << result.violation->check << ": " << result.violation->message;
}

}  // namespace blobpool::simulation
