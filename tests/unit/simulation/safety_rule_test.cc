#include <gtest/gtest.h>

#include <thread>

#include "base/log.h"
#include "simulation/safety_rules.h"
#include "simulation/seed_runner.h"
#include "simulation/simulation.h"

namespace blobpool::simulation {
namespace {

// The rule that is hardest to notice fails about one seed in 1,000.
constexpr std::uint64_t kMaxSeedCount = 20'000;

/// Gives every seed the setting without which the rule has no effect.
Scenario generate_scenario_for(SafetyRule rule, std::uint64_t seed) {
  Scenario scenario = generate_scenario(seed);
  if (rule == SafetyRule::takeover_waits_out_skew) {
    scenario.lease_ttl = 20s;
    scenario.store_clock_skew = scenario.lease_ttl / 4;
    scenario.store_node_period = 3s;
    scenario.fault_duration = 4 * scenario.lease_ttl;
  }
  if (rule == SafetyRule::sealed_register_refuses) {
    scenario.has_faulty_clocks = true;
    scenario.fault_duration = 8 * scenario.lease_ttl;
  }
  if (rule == SafetyRule::relocation_needs_stored_blob) scenario.repacking_outage = 40s;
  const std::map<SafetyRule, std::string> incidents = {
      {SafetyRule::catch_up_before_live, "rule_of_dead_follower_removed"},
      {SafetyRule::catch_up_before_rule_change, "rule_of_dead_follower_removed"},
      {SafetyRule::collector_compares_histories, "earlier_head_restored"},
      {SafetyRule::probe_reused_blobs, "blob_lost"},
      {SafetyRule::quarantine_lost_evidence, "head_lost"},
      {SafetyRule::refuse_diverged_source, "earlier_head_restored"},
      {SafetyRule::relocation_needs_stored_blob, "orphaned_parts_dropped"},
      {SafetyRule::check_member_drop, "source_of_dead_follower_dropped"}};
  if (incidents.contains(rule)) scenario.incident = incidents.at(rule);
  return scenario;
}

class SafetyRuleTest : public ::testing::TestWithParam<std::pair<const std::string, SafetyRule>> {};

TEST_P(SafetyRuleTest, SimulatorNoticesDisabledRule) {
  set_log_level(LogLevel::off);
  const auto run_without_rule = [](std::uint64_t seed) {
    Scenario scenario = generate_scenario_for(GetParam().second, seed);
    scenario.disabled_rule = GetParam().second;
    return run_simulation(scenario);
  };
  std::optional<std::uint64_t> failed_seed;
  run_seeds(1, kMaxSeedCount, std::thread::hardware_concurrency(), run_without_rule,
            [&](std::uint64_t seed, const RunResult& result) {
              // An assertion of the product is not one of the simulator's checks.
              if (result.violation && result.violation->check != "process_aborted")
                failed_seed = seed;
              return !failed_seed;
            });
  ASSERT_TRUE(failed_seed.has_value());
  const std::uint64_t seed = failed_seed.value_or(0);
  if (const auto violation =
          run_simulation(generate_scenario_for(GetParam().second, seed)).violation)
    FAIL() << "seed=" << seed << " also fails with the rule enforced: check=" << violation->check;
}

INSTANTIATE_TEST_SUITE_P(Rules, SafetyRuleTest, ::testing::ValuesIn(get_safety_rules()),
                         [](const auto& info) { return info.param.first; });

}  // namespace
}  // namespace blobpool::simulation
