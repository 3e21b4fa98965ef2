#include "script_support.h"
#include "support/log_limits.h"

namespace blobpool::simulation {
namespace {

TEST(BusyWorkersTest, RestartLoadsSmallObjectsWithoutAWorker) {
  constexpr std::size_t kPartCount = 60;
  Scenario scenario = make_pair_scenario(/*is_following=*/false);
  scenario.tuning.log_limits = make_small_log_limits(4096);
  SimulatedCluster cluster(scenario);
  LivenessChecker liveness(cluster);
  EXPECT_TRUE(has_no_violation(cluster.run_script([&]() -> Task<> {
    co_await start_members(cluster, liveness);
    Server& writer = cluster.get_servers().front();
    for (std::size_t index = 0; index < kPartCount; ++index) {
      Write write = make_insert(std::to_string(index), index);
      EXPECT_TRUE(co_await attempt_write(cluster, writer, write));
    }
    co_await cluster.get_runtime().sleep_for(3s);
    EXPECT_FALSE(cluster.get_bucket().list_keys(std::string(kNodePackPrefix)).empty());
    cluster.kill_server(writer);
    cluster.get_scenario().max_offload_delay = 100h;
    cluster.start_server(writer.scenario, writer.disk);
    co_await liveness.run_on_member(
        writer.scenario, "no_recovery", kRecoveryTimeout, [&](Server& server) -> Task<Status> {
          CO_ASSIGN_OR_RETURN(const auto parts,
                              co_await Client(cluster, server).list_parts(kTables.front()));
          EXPECT_EQ(parts.size(), kPartCount);
          co_return Status();
        });
  })));
}

}  // namespace
}  // namespace blobpool::simulation
