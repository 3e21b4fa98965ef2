#pragma once

#include <set>
#include <string>
#include <vector>

#include "format/log.h"

// Who follows and who may write a table, given follow rules and handovers.

namespace blobpool::simulation {

bool is_followed(const std::vector<FollowRule>& rules, std::string_view source,
                 const std::string& table);

bool is_covered(const Handover& handover, const std::string& table);
/// Keeps `handovers` in the order of their terms, and each one's newest version.
void merge_handovers(std::vector<Handover>& handovers, const std::vector<Handover>& added);

/// True if `member` has handed `table` over, and has not got it back.
bool has_handed_over(const std::vector<Handover>& handovers, const std::string& member,
                     const std::string& table);

/// The members from which `follower` may take `table`: those of its rules, the other parties of its
/// own handovers, and the successors of all these.
std::set<std::string> list_permitted_sources(const std::vector<FollowRule>& rules,
                                             const std::vector<Handover>& handovers,
                                             const std::string& follower, const std::string& table);

/// The rules after a start whose configuration is `configured`.
std::vector<FollowRule> apply_configured_rules(const StoredFollowRules& stored,
                                               const std::vector<FollowRule>& configured);
void remove_other_rules(std::vector<FollowRule>& rules, const std::vector<FollowRule>& kept);
/// Ignores order and repetition.
bool are_equivalent(const std::vector<FollowRule>& left, const std::vector<FollowRule>& right);

}  // namespace blobpool::simulation
