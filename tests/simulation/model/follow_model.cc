#include "simulation/model/follow_model.h"

#include <fnmatch.h>

#include <algorithm>
#include <ranges>

#include "base/hashing.h"

namespace blobpool::simulation {
namespace {

bool matches_pattern(const std::string& pattern, const std::string& table) {
  return !is_hidden_table(table) && fnmatch(pattern.c_str(), table.c_str(), 0) == 0;
}

}  // namespace

bool is_followed(const std::vector<FollowRule>& rules, std::string_view source,
                 const std::string& table) {
  return std::ranges::any_of(rules, [&](const FollowRule& rule) {
    return rule.member == source && matches_pattern(rule.table_pattern, table);
  });
}

bool is_covered(const Handover& handover, const std::string& table) {
  return matches_pattern(handover.table_pattern, table) &&
         !std::ranges::contains(handover.excluded_tables, compute_checksum(table));
}

void merge_handovers(std::vector<Handover>& handovers, const std::vector<Handover>& added) {
  for (const Handover& handover : added) {
    const auto known = std::ranges::find(handovers, handover.get_key(), &Handover::get_key);
    if (known == handovers.end()) {
      handovers.push_back(handover);
    } else if (handover.accepted_sequence > known->accepted_sequence) {
      *known = handover;
    }
  }
  std::ranges::sort(handovers, {}, &Handover::get_key);
}

bool has_handed_over(const std::vector<Handover>& handovers, const std::string& member,
                     const std::string& table) {
  std::set<std::string> former_writers;
  for (const Handover& handover : handovers) {
    if (is_covered(handover, table) && former_writers.insert(handover.old_writer).second) {
      former_writers.erase(handover.new_writer);
    }
  }
  return former_writers.contains(member);
}

std::set<std::string> list_permitted_sources(const std::vector<FollowRule>& rules,
                                             const std::vector<Handover>& handovers,
                                             const std::string& follower,
                                             const std::string& table) {
  std::set<std::string> sources{follower};
  for (const FollowRule& rule : rules) {
    if (matches_pattern(rule.table_pattern, table)) sources.insert(rule.member);
  }
  for (const Handover& handover : handovers) {
    if (sources.contains(handover.old_writer) && is_covered(handover, table))
      sources.insert(handover.new_writer);
  }
  std::set<std::string> predecessors{follower};
  for (const Handover& handover : handovers | std::views::reverse) {
    if (predecessors.contains(handover.new_writer) && is_covered(handover, table))
      predecessors.insert(handover.old_writer);
  }
  sources.merge(predecessors);
  sources.erase(follower);
  return sources;
}

std::vector<FollowRule> apply_configured_rules(const StoredFollowRules& stored,
                                               const std::vector<FollowRule>& configured) {
  std::vector<FollowRule> rules = stored.current;
  rules.append_range(configured);
  std::erase_if(rules, [&](const FollowRule& rule) {
    return std::ranges::contains(stored.configured, rule) &&
           !(std::ranges::contains(configured, rule) &&
             std::ranges::contains(stored.current, rule));
  });
  return rules;
}

void remove_other_rules(std::vector<FollowRule>& rules, const std::vector<FollowRule>& kept) {
  std::erase_if(rules, [&](const FollowRule& rule) { return !std::ranges::contains(kept, rule); });
}

bool are_equivalent(const std::vector<FollowRule>& left, const std::vector<FollowRule>& right) {
  const auto is_shared = [&](const FollowRule& rule) {
    return std::ranges::contains(left, rule) && std::ranges::contains(right, rule);
  };
  return std::ranges::all_of(left, is_shared) && std::ranges::all_of(right, is_shared);
}

}  // namespace blobpool::simulation
