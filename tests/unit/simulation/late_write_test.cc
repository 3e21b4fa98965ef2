#include <gmock/gmock.h>

#include "script_support.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {
namespace {

using emulator::FaultKind;
using emulator::FaultOperation;

enum class Sequel : std::uint8_t { holder_remounts, holder_restarts, collector_fences };

struct LateWriteCase {
  Sequel sequel;
  /// The late write is then a single commit write, and otherwise a prepare write.
  bool has_witness;
};

struct LateWriteOutcome {
  RunResult run;
  std::optional<ErrorCode> error;
  /// Counts the successful listings on all members, and those among them that show the part.
  std::size_t listing_count = 0;
  std::size_t visible_count = 0;
};

/// The store holds the head write of an insert for `delay`, and then applies it. Nothing replaces
/// the head meanwhile, so its condition holds.
LateWriteOutcome run_late_write(Duration delay, LateWriteCase test_case,
                                SafetyRule disabled_rule = {}) {
  const Sequel sequel = test_case.sequel;
  Scenario scenario = make_pair_scenario();
  scenario.members.back().has_peer_endpoint = test_case.has_witness;
  scenario.disabled_rule = disabled_rule;
  SimulatedCluster cluster(scenario);
  LivenessChecker liveness(cluster);
  LateWriteOutcome outcome;
  Write write = make_insert("late", 1);

  const auto watch_listings = [&]() -> Task<> {
    while (true) {
      co_await cluster.get_runtime().sleep_for(50ms);
      for (Server* server : cluster.list_running_servers()) {
        Client client(cluster, *server);
        const auto parts = co_await server->get_runtime().call(client.list_parts(kTables.front()));
        if (!parts) continue;
        ++outcome.listing_count;
        outcome.visible_count += std::ranges::count(*parts, "late", &PartInfo::name);
      }
    }
  };
  outcome.run = cluster.run_script([&]() -> Task<> {
    co_await start_members(cluster, liveness);
    cluster.get_runtime().spawn(watch_listings());
    Server& source = cluster.get_servers().front();
    const std::string head_key = make_head_key(source.history.mounted_namespace->id);
    const emulator::FaultRule stall{.kind = FaultKind::stall,
                                    .duration = delay,
                                    .key_prefix = head_key,
                                    .operations = {FaultOperation::put},
                                    .delay = delay};
    // Right after a confirmed write the commit queue is idle, so the next head write is the
    // insert's.
    Write earlier_write = make_insert("earlier", 2);
    std::ignore = co_await attempt_write(cluster, source, earlier_write);
    cluster.get_bucket().add_fault(stall);
    const Result<Acknowledgement> result = co_await attempt_write(cluster, source, write);
    if (!result) outcome.error = result.error().code;

    if (sequel != Sequel::holder_remounts) cluster.kill_server(source);
    if (sequel == Sequel::collector_fences) co_await cluster.get_runtime().sleep_for(30s);
    if (sequel != Sequel::holder_remounts) cluster.start_server(source.scenario, source.disk);
    co_await liveness.check_recovery();
    co_await liveness.check_cold_restart(/*has_empty_disks=*/true);
    co_await liveness.check_reclamation();
  });
  return outcome;
}

class LateWriteTest : public ::testing::TestWithParam<LateWriteCase> {};

TEST_P(LateWriteTest, WriteAppliedAfterTheLeaseIsNeverVisible) {
  LateWriteOutcome outcome = run_late_write(Scenario().lease_ttl + 500ms, GetParam());
  EXPECT_TRUE(has_no_violation(outcome.run));
  EXPECT_EQ(outcome.run.probe_counts[GetParam().has_witness ? "late_single_write" : "late_batch"],
            1);
  EXPECT_EQ(outcome.error, ErrorCode::outcome_unknown);
  EXPECT_GT(outcome.listing_count, 100);
  EXPECT_EQ(outcome.visible_count, 0);
}

TEST_P(LateWriteTest, WriteAppliedWithinTheLeaseIsAcknowledged) {
  const LateWriteOutcome outcome = run_late_write(Scenario().lease_ttl / 4, GetParam());
  EXPECT_TRUE(has_no_violation(outcome.run));
  EXPECT_EQ(outcome.error, std::nullopt);
  EXPECT_GT(outcome.visible_count, 0);
}

// Around the deadline the write may count or not, but all members and the checkers must agree.
TEST_P(LateWriteTest, MembersAgreeOnEveryDelayAroundTheDeadline) {
  for (Duration delay = Scenario().lease_ttl - 3s; delay < Scenario().lease_ttl; delay += 300ms) {
    EXPECT_TRUE(has_no_violation(run_late_write(delay, GetParam()).run)) << to_seconds(delay);
  }
}

TEST_P(LateWriteTest, CheckersNoticeIfTheLateWriteCounts) {
  const LateWriteOutcome outcome =
      run_late_write(Scenario().lease_ttl + 500ms, GetParam(), SafetyRule::void_late_write);
  EXPECT_FALSE(has_no_violation(outcome.run));
}

// Only the reply's Date can reveal the lapse: the stamp is that of the request's arrival.
TEST(SuspendedHolderTest, DoesNotAcknowledgeAWriteAppliedAfterTheLease) {
  std::uint64_t late_count = 0;
  for (Duration delay = 3s; delay < 5s; delay += 20ms) {
    Scenario scenario = make_pair_scenario(/*is_following=*/false);
    scenario.seed = delay / 1ms;
    scenario.bucket.bucket.has_arrival_stamps = true;
    SimulatedCluster cluster(scenario);
    LivenessChecker liveness(cluster);
    RunResult result = cluster.run_script([&]() -> Task<> {
      constexpr Duration kStandstill = 600ms;
      co_await start_members(cluster, liveness);
      Server& holder = cluster.get_servers().front();
      // Writes at different fractions of a second narrow the holder's bounds on the store's clock.
      for (int index = 0; index < 20; ++index) {
        co_await cluster.get_runtime().sleep_for(draw_duration(cluster.get_random(), 50ms, 400ms));
        Write write = make_insert(std::to_string(index), index);
        EXPECT_TRUE(co_await attempt_write(cluster, holder, write));
      }
      holder.process.pause_for(kStandstill);
      holder.process.shift_monotonic_clock(-kStandstill);
      holder.history.clock_standstill = kStandstill;
      cluster.get_bucket().add_fault({.kind = FaultKind::stall,
                                      .duration = kStandstill + delay,
                                      .access_key = holder.get_name(),
                                      .key_prefix = "heads/",
                                      .operations = {FaultOperation::put},
                                      .delay = delay});
      Write write = make_insert("late", 100);
      std::ignore = co_await attempt_write(cluster, holder, write);
      co_await liveness.check_recovery();
    });
    EXPECT_TRUE(has_no_violation(result)) << "delay=" << to_seconds(delay);
    late_count += result.probe_counts["late_batch"];
  }
  EXPECT_GT(late_count, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Sequels, LateWriteTest,
    ::testing::ConvertGenerator(::testing::Combine(::testing::Values(Sequel::holder_remounts,
                                                                     Sequel::holder_restarts,
                                                                     Sequel::collector_fences),
                                                   ::testing::Bool()),
                                [](const std::tuple<Sequel, bool>& values) {
                                  return std::make_from_tuple<LateWriteCase>(values);
                                }));

}  // namespace
}  // namespace blobpool::simulation
