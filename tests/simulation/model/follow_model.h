#pragma once

#include <set>
#include <string>
#include <vector>

#include "format/log.h"

// Who follows a table, given follow rules and the catalog.

namespace blobpool::simulation {

bool matches_pattern(const std::string& pattern, const std::string& table);
bool is_followed(const std::vector<FollowRule>& rules, std::string_view source,
                 const std::string& table);

/// False if `member` has handed `table` over, or if it is another member's exclusive table.
bool may_write_table(const Catalog& catalog, const std::string& table, const std::string& member);

/// The members from which `follower` may take `table`, after all these versions of the catalog:
/// those of its rules, those that are linked to them or to it, and the old writers of its moves.
std::set<std::string> list_permitted_sources(const std::vector<FollowRule>& rules,
                                             const std::vector<Catalog>& catalogs,
                                             const std::string& follower, const std::string& table);

/// The rules after a start whose configuration is `configured`.
std::vector<FollowRule> apply_configured_rules(const StoredFollowRules& stored,
                                               const std::vector<FollowRule>& configured);
void remove_other_rules(std::vector<FollowRule>& rules, const std::vector<FollowRule>& kept);
/// Ignores order and repetition.
bool are_equivalent(const std::vector<FollowRule>& left, const std::vector<FollowRule>& right);

}  // namespace blobpool::simulation
