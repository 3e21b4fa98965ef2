#pragma once

#include <string>
#include <vector>

#include "base/safety_rule.h"
#include "emulator/simulated_bucket.h"
#include "member/create_member.h"

namespace blobpool::simulation {

/// The first two share a prefix, for follow rules with patterns.
inline const std::array<std::string, 3> kTables = {"events", "events_archive", "metrics"};

struct MemberScenario {
  std::string name;
  /// Those with which its next process starts.
  std::vector<FollowRule> follow_rules;
  bool is_writer = true;
  bool is_gc_enabled = true;
  bool has_peer_endpoint = true;
  /// Such a member starts with a standby.
  std::optional<Duration> takeover_timeout;
  /// At most one.
  std::vector<std::string> failover_members;
};

/// The configuration of one run. The defaults give a healthy pool with production sizes.
struct Scenario {
  std::uint64_t seed = 1;
  SafetyRule disabled_rule = SafetyRule::none;
  bool is_verbose = false;

  Duration lease_ttl = 5s;
  Duration gc_grace = 1s;
  emulator::SimulatedBucketOptions bucket;
  MemberTuning tuning;

  /// Zero turns the disk cache off. Otherwise the members use a temporary directory.
  std::uint64_t cache_size = 0;
  double max_clock_drift = 0;
  /// Monotonic clocks jump and stand still, which the protocol tolerates for writes only.
  bool has_faulty_clocks = false;
  /// The greatest difference between the clocks of the store's nodes.
  Duration store_clock_skew{};
  /// For how long all requests reach the same node. With zero, each reaches a random one.
  Duration store_node_period{};
  Duration max_offload_delay{};
  std::vector<MemberScenario> members;
  /// How long the workload runs under faults.
  Duration fault_duration{};
  /// A key of Incidents::kProcedures. If it is empty, the seed decides.
  std::string incident;
  /// How long the store refuses blob PUTs after the drops of the incident `orphaned_parts_dropped`.
  Duration repacking_outage{};
};

/// Derives a pool, a follow topology and extreme option values from `seed`.
Scenario generate_scenario(std::uint64_t seed);

/// Returns random rules that name members other than `follower`.
std::vector<FollowRule> draw_follow_rules(RandomGenerator& random,
                                          const std::vector<MemberScenario>& members,
                                          std::string_view follower);

std::string describe_rules(const std::vector<FollowRule>& rules);
std::string describe_scenario(const Scenario& scenario);

}  // namespace blobpool::simulation
