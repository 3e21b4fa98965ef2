#include "simulation/scenario.h"

#include "refs/head/store_clock.h"
#include "simulation/random_choice.h"
#include "support/collector_tuning.h"
#include "support/log_limits.h"

namespace blobpool::simulation {
namespace {

enum class Topology : std::uint8_t { none, star, chain, diamond, ring, mutual, arbitrary };

bool is_edge(Topology topology, std::size_t follower, std::size_t source, std::size_t count) {
  switch (topology) {
    case Topology::star:
      return source == 0;
    case Topology::chain:
      return source + 1 == follower;
    case Topology::diamond:
      return source < follower && (source == 0 ? follower < 3 : follower + 1 == count);
    case Topology::ring:
      return (source + 1) % count == follower;
    default:
      return topology == Topology::mutual;
  }
}

std::vector<MemberScenario> draw_members(RandomGenerator& random) {
  std::vector<MemberScenario> members(draw_value(random, {1, 2, 2, 3, 3, 3, 4}));
  for (std::size_t index = 0; index < members.size(); ++index) {
    members[index] = {.name = std::string(1, static_cast<char>('a' + index)),
                      .is_writer = index == 0 || draw_boolean(random, 0.7),
                      .is_gc_enabled = index + 1 == members.size() || draw_boolean(random, 0.7),
                      .has_peer_endpoint = draw_boolean(random, 0.85)};
    if (members[index].has_peer_endpoint && draw_boolean(random, 0.15)) {
      members[index].takeover_timeout = draw_value<Duration>(random, {1s, 2s});
    }
  }
  using enum Topology;
  const Topology topology =
      draw_value(random, {none, star, chain, diamond, ring, mutual, arbitrary, arbitrary});
  for (std::size_t follower = 0; follower < members.size(); ++follower) {
    std::vector<FollowRule>& rules = members[follower].follow_rules;
    if (topology == arbitrary) rules = draw_follow_rules(random, members, members[follower].name);
    for (std::size_t source = 0; source < members.size(); ++source) {
      if (source != follower && is_edge(topology, follower, source, members.size())) {
        rules.push_back({members[source].name});
      }
    }
  }
  return members;
}

void draw_failovers(RandomGenerator& random, std::vector<MemberScenario>& members) {
  for (MemberScenario& member : members) {
    const std::string& old_writer = draw_element(random, members).name;
    if (old_writer == member.name || !member.has_peer_endpoint) continue;
    member.failover_members = {old_writer};
    if (!std::ranges::contains(member.follow_rules, old_writer, &FollowRule::member))
      member.follow_rules.push_back({old_writer});
  }
}

MemberTuning draw_tuning(RandomGenerator& random) {
  MemberTuning tuning;
  tuning.chunk_size = draw_value<std::uint32_t>(random, {0, 64, 256, 256, 1024});
  tuning.pack_size = tuning.chunk_size * draw_value<std::uint32_t>(random, {1, 2, 8});
  if (tuning.chunk_size != 0 && draw_boolean(random, 0.2)) {
    tuning.memory_divisor = MemberOptions().memory_limit / (std::uint64_t{64} * tuning.pack_size);
  }
  tuning.log_limits =
      make_small_log_limits(draw_value<std::uint32_t>(random, {1, 32, 128, 512, 4096}));
  if (draw_boolean(random)) tuning.log_limits.min_shared_ref_count = draw_value(random, {1, 4});
  if (draw_boolean(random)) {
    tuning.collector = testing::make_minimal_collector_tuning(draw_boolean(random));
    tuning.collector.full_round_interval = draw_value<std::uint64_t>(random, {3, 6, 100});
    tuning.collector.shard_record_count *= draw_value<std::size_t>(random, {1, 4, 8});
    tuning.collector.sort_buffer_size *= draw_value<std::size_t>(random, {1, 16, 64});
    tuning.collector.delete_list_key_count *= draw_value<std::size_t>(random, {1, 16, 16, 16});
  }
  return tuning;
}

}  // namespace

Scenario generate_scenario(std::uint64_t seed) {
  using emulator::LatencyProfile;
  SeededRandomGenerator random(~seed);
  Scenario scenario{.seed = seed};
  scenario.lease_ttl = draw_value<Duration>(random, {5s, 5s, 5s, 8s, 20s});
  scenario.gc_grace = draw_value<Duration>(random, {1s, 1s, 1s, 2s});
  const LatencyProfile local_latency{{1ms, 10ms}, {2ms, 20ms}, {2ms, 20ms}};
  scenario.bucket.latency = draw_value(
      random,
      {local_latency, local_latency, LatencyProfile::make_s3(), LatencyProfile::make_s3_strict()});
  scenario.bucket.has_random_etags = draw_boolean(random);
  scenario.bucket.bucket.has_arrival_stamps =
      draw_boolean(random, 0.4) || scenario.bucket.latency.is_strict;
  if (draw_boolean(random, 0.1)) {
    scenario.bucket.bucket.stamp_offset = draw_value<Duration>(random, {-30s, 30s, 30s, 3h});
  }
  scenario.tuning = draw_tuning(random);

  scenario.cache_size = draw_boolean(random, 0.03) ? 64 * kMiB : 0;
  // Two clocks that drift in opposite directions stay just inside the protocol's bound.
  scenario.max_clock_drift = draw_value(random, {0.0, 0.49 * kMaxClockDrift});
  if (draw_boolean(random, 0.15))
    scenario.store_clock_skew =
        draw_value<Duration>(random, {100ms, scenario.lease_ttl / 4, scenario.lease_ttl / 4});
  scenario.store_node_period = draw_value<Duration>(random, {0s, 3s, scenario.lease_ttl});
  scenario.has_faulty_clocks = draw_boolean(random, 0.1);
  scenario.max_offload_delay =
      draw_value<Duration>(random, {0ms, 1ms, 1ms, 1ms, 20ms, 20ms, 200ms});
  scenario.members = draw_members(random);
  scenario.fault_duration =
      from_seconds(to_seconds(scenario.lease_ttl) + 10 + (25 * random.generate_fraction()));
  if (draw_boolean(random, 0.03)) scenario.fault_duration *= 4;
  if (draw_boolean(random, 0.2)) draw_failovers(random, scenario.members);
  return scenario;
}

std::vector<FollowRule> draw_follow_rules(RandomGenerator& random,
                                          const std::vector<MemberScenario>& members,
                                          std::string_view follower) {
  std::vector<FollowRule> rules;
  for (const MemberScenario& source : members) {
    if (source.name == follower) continue;
    for (int count = draw_value(random, {0, 1, 1, 2}); count > 0; --count) {
      rules.push_back(
          {source.name, draw_value(random, {"*", "*", "events*", "events", "m?trics"})});
    }
  }
  if (draw_boolean(random, 0.05)) rules.push_back({"absent"});
  return rules;
}

std::string describe_rules(const std::vector<FollowRule>& rules) {
  std::string text;
  for (const FollowRule& rule : rules) {
    text += fmt::format("{}{}:{}", text.empty() ? "" : " ", rule.member, rule.table_pattern);
  }
  return "[" + text + "]";
}

std::string describe_scenario(const Scenario& scenario) {
  const MemberTuning& tuning = scenario.tuning;
  return fmt::format(
      "seed={} lease_ttl={} gc_grace={} write_latency={} chunk_size={} pack_size={} "
      "spill_size={} shard_record_count={} memory_divisor={} cache_size={} "
      "max_clock_drift={} has_arrival_stamps={} stamp_offset={} "
      "has_faulty_clocks={} store_clock_skew={} max_offload_delay={} fault_duration={:.1f}",
      scenario.seed, to_seconds(scenario.lease_ttl), to_seconds(scenario.gc_grace),
      to_seconds(scenario.bucket.latency.write.p50), tuning.chunk_size, tuning.pack_size,
      tuning.log_limits.spill_size, tuning.collector.shard_record_count, tuning.memory_divisor,
      scenario.cache_size, scenario.max_clock_drift, scenario.bucket.bucket.has_arrival_stamps,
      to_seconds(scenario.bucket.bucket.stamp_offset), scenario.has_faulty_clocks,
      to_seconds(scenario.store_clock_skew), to_seconds(scenario.max_offload_delay),
      to_seconds(scenario.fault_duration));
}

}  // namespace blobpool::simulation
