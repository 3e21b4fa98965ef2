#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "format/pool.h"
#include "refs/state/namespace_summary.h"
#include "replication/follow/table_filter.h"

// Decides which tables a member takes from which source.

namespace blobpool {

bool is_member_pattern(const FollowRule& rule);

/// What `rules` of member `own_name` select, and what the catalog's links imply: an old writer, and
/// whoever follows it, follow the new writer for those tables.
SourceFilters make_rule_filters(std::span<const FollowRule> rules, const Catalog& catalog,
                                const PoolState& pool_state, const std::string& own_name);

/// A table, and the epoch of its pending move.
using MoveSet = std::set<std::pair<std::string, std::uint64_t>>;

/// Adds to make_rule_filters() the old writers of the member's pending moves, except for
/// `copied_moves`, whose state it already has.
SourceFilters make_source_filters(std::span<const FollowRule> rules,
                                  const NamespaceSummary& summary, const PoolState& pool_state,
                                  const std::string& own_name, const MoveSet& copied_moves = {});

/// The sources that a rule or the catalog names, and that have yet to join the pool.
std::vector<std::string> list_unknown_sources(const SourceFilters& filters,
                                              std::span<const FollowRule> rules,
                                              const Catalog& catalog, const PoolState& pool_state);

}  // namespace blobpool
