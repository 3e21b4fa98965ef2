#include "simulation/simulation.h"

#include "simulation/checkers/liveness_checker.h"
#include "simulation/fault_injector.h"
#include "simulation/random_choice.h"
#include "simulation/workload.h"

namespace blobpool::simulation {

RunResult run_simulation(const Scenario& scenario) {
  SimulatedCluster cluster(scenario);
  Workload workload(cluster);
  FaultInjector faults(cluster);
  LivenessChecker liveness(cluster);
  return cluster.run_script([&]() -> Task<> {
    for (MemberScenario& member : cluster.get_scenario().members) cluster.start_server(member);
    co_await faults.run();
    workload.stop();
    co_await liveness.check_recovery();
    // The slowest operation waits for a round and its deletes.
    co_await liveness.wait_for_collector(
        "call_hangs", [&]() -> Task<std::string> { co_return workload.find_busy_process(); });
    co_await faults.wait_for_faulted_requests();
    co_await liveness.check_convergence();
    co_await liveness.check_cold_restart(draw_boolean(cluster.get_random(), 0.2));
    co_await liveness.check_reclamation();
  });
}

}  // namespace blobpool::simulation
