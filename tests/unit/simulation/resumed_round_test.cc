#include "script_support.h"
#include "support/collector_tuning.h"
#include "support/log_limits.h"

namespace blobpool::simulation {
namespace {

TEST(ResumedRoundTest, KeepsTheNodePacksOfAHeadThatIsDamagedAfterTheSave) {
  for (Duration delay = 0s; delay < 4s; delay += 200ms) {
    Scenario scenario = make_pair_scenario(/*is_following=*/false);
    scenario.members.front().is_gc_enabled = false;
    scenario.tuning.log_limits = make_small_log_limits(4096);
    scenario.tuning.collector = testing::make_minimal_collector_tuning(/*is_verified=*/false);
    SimulatedCluster cluster(scenario);
    LivenessChecker liveness(cluster);
    EXPECT_TRUE(has_no_violation(cluster.run_script([&]() -> Task<> {
      co_await start_members(cluster, liveness);
      Server& writer = cluster.get_servers().front();
      Server& leader = cluster.get_servers().back();
      Write write = make_insert("part", 1);
      EXPECT_TRUE(co_await attempt_write(cluster, writer, write));
      co_await cluster.get_runtime().sleep_for(30s + delay);
      EXPECT_FALSE(cluster.get_bucket().list_keys(std::string(kNodePackPrefix)).empty());

      cluster.kill_server(writer);
      cluster.kill_server(leader);
      co_await cluster.get_runtime().sleep_for(1s);
      cluster.get_bucket().put_body(make_head_key(writer.history.mounted_namespace->id),
                                    Bytes("damage"));
      cluster.start_server(leader.scenario, leader.disk);
      co_await cluster.get_runtime().sleep_for(20s);
    }))) << "delay="
         << to_seconds(delay);
  }
}

}  // namespace
}  // namespace blobpool::simulation
