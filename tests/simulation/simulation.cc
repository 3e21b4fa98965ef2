#include "simulation/simulation.h"

#include "simulation/checkers/liveness_checker.h"
#include "simulation/checkers/work_checker.h"
#include "simulation/clients/workload.h"
#include "simulation/faults/fault_injector.h"
#include "simulation/faults/incidents.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {

RunResult run_simulation(const Scenario& scenario) {
  SimulatedCluster cluster(scenario);
  Workload workload(cluster);
  FaultInjector faults(cluster);
  LivenessChecker liveness(cluster);
  Incidents incidents(cluster, liveness, faults, workload);
  return cluster.run_script([&]() -> Task<> {
    for (MemberScenario& member : cluster.get_scenario().members) {
      cluster.start_server(member);
      if (member.takeover_timeout) cluster.start_server(member);
    }
    co_await faults.run();
    workload.stop();
    co_await liveness.check_recovery();
    co_await workload.wait_for_clients(liveness);
    co_await faults.wait_for_faulted_requests(liveness);
    co_await liveness.complete_promotions();
    co_await liveness.check_convergence();
    co_await incidents.run_random_incident();
    if (draw_boolean(cluster.get_random(), 0.2)) {
      workload.start_steady_load();
      co_await incidents.change_follow_rules();
      co_await check_bounded_work(cluster);
      workload.stop();
      co_await workload.wait_for_clients(liveness);
    }
    co_await liveness.check_cold_restart(draw_boolean(cluster.get_random(), 0.2));
    co_await liveness.check_reclamation();
  });
}

}  // namespace blobpool::simulation
