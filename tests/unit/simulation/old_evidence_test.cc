// Interleavings in which a proof ages while its part is dropped. Random runs rarely reach them.

#include "script_support.h"

namespace blobpool::simulation {
namespace {

using emulator::FaultKind;

/// Only member "c", which no fault affects, runs the collector.
Scenario make_trio_scenario(bool is_following) {
  Scenario scenario = make_pair_scenario(is_following);
  for (MemberScenario& member : scenario.members) member.is_gc_enabled = false;
  scenario.members.push_back({.name = "c"});
  scenario.lease_ttl = 20s;
  scenario.bucket.latency = emulator::LatencyProfile::make_constant(2ms);
  return scenario;
}

const RefName kName(kTables.front(), "part");

TEST(OldEvidenceTest, RelinkWhoseProofArrivesGenerationsLateIsUnproven) {
  Scenario scenario = make_trio_scenario(/*is_following=*/false);
  scenario.members.front().has_peer_endpoint = false;
  SimulatedCluster cluster(scenario);
  LivenessChecker liveness(cluster);
  Write insert = make_insert(kName.second, 1);
  Write drop{{DropStep{kName}}};
  Write relink{{RelinkStep{"a", kName}}};
  Result<Acknowledgement> result;

  EXPECT_TRUE(has_no_violation(cluster.run_script([&]() -> Task<> {
    co_await start_members(cluster, liveness);
    Server& source = *cluster.list_running_servers("a").front();
    Server& replica = *cluster.list_running_servers("b").front();
    EXPECT_TRUE(co_await attempt_write(cluster, source, insert));
    co_await cluster.get_runtime().sleep_for(4s);  // A renewal confirms the batch.
    cluster.get_bucket().add_fault(
        {.kind = FaultKind::stall_reply,
         .duration = 9s,
         .access_key = replica.get_name(),
         .key_prefix = make_head_key(source.history.mounted_namespace->id),
         .delay = 9s});
    cluster.get_runtime().spawn([&]() -> Task<> {
      co_await cluster.get_runtime().sleep_for(100ms);
      EXPECT_TRUE(co_await attempt_write(cluster, source, drop));
    });
    result = co_await attempt_write(cluster, replica, relink);
    co_await liveness.check_reclamation();
  })));
  ASSERT_TRUE(has_error(result, ErrorCode::unproven));
  EXPECT_TRUE(result.error().message.contains("too old")) << result.error().message;
}

TEST(OldEvidenceTest, FollowerWithAnUncommittedRelinkHoldsTheGenerationBack) {
  SimulatedCluster cluster(make_trio_scenario(/*is_following=*/true));
  LivenessChecker liveness(cluster);
  Write insert = make_insert(kName.second, 1);
  Write drop{{DropStep{kName}}};

  EXPECT_TRUE(has_no_violation(cluster.run_script([&]() -> Task<> {
    co_await start_members(cluster, liveness);
    Server& source = *cluster.list_running_servers("a").front();
    Server& follower = *cluster.list_running_servers("b").front();
    // Neither can confirm the upload of the carried blob.
    for (const Server* server : {&source, &follower}) {
      cluster.get_bucket().add_fault(
          {.kind = FaultKind::error, .access_key = server->get_name(), .key_prefix = "blobs/"});
    }
    EXPECT_TRUE(co_await attempt_write(cluster, source, insert));
    EXPECT_TRUE(co_await attempt_write(cluster, source, drop));
    const Generation evidence = source.history.mounted_namespace->head.generation;
    co_await cluster.get_runtime().sleep_for(30s);
    const NamespaceHistory& history = *follower.history.mounted_namespace;
    EXPECT_TRUE(history.states.back().seen.none());
    EXPECT_EQ(history.head.generation, evidence + kEvidenceWindow);

    cluster.get_bucket().remove_all_faults();
    co_await liveness.check_recovery();
    co_await liveness.check_reclamation();
  })));
}

}  // namespace
}  // namespace blobpool::simulation
