#pragma once

#include <limits>
#include <span>
#include <string>
#include <vector>

#include "format/head.h"
#include "format/pool.h"
#include "refs/state/namespace_summary.h"
#include "replication/follow/table_filter.h"

namespace blobpool {

/// The FollowCursor::rule_sequence for a dropped source of a member whose repair may have lost
/// follow rules. The rules of its next mount then count as older than the retirement.
inline constexpr Sequence kUnknownRuleSequence = std::numeric_limits<std::uint64_t>::max();

bool is_member_pattern(const FollowRule& rule);

/// What `rules` of member `own_name` select, and what the handovers imply: an old writer, and
/// whoever follows it, follow the new writer for those tables.
SourceFilters make_rule_filters(std::span<const FollowRule> rules, const HandoverSet& handovers,
                                const PoolState& pool_state, const std::string& own_name);

/// Decides which tables a member takes from which source. A view: do not keep it across a
/// suspension.
struct SourceSelection {
  const NamespaceSummary& summary;
  std::shared_ptr<const PoolState> pool_state;
  const std::string& own_name;
  /// Some of the summary's current rules.
  std::vector<FollowRule> rules;
  /// The unaccepted handovers whose state the member already has.
  std::span<const Handover> copied_handovers;

  /// Adds to make_rule_filters() the old writers' tables that the member has yet to accept.
  [[nodiscard]] SourceFilters make_filters() const;
  /// The sources that a rule or a handover names, and that have yet to join the pool.
  [[nodiscard]] std::vector<std::string> list_unknown_sources(const SourceFilters& filters) const;
  /// The filter for a source whose head is retired. Only the rules that the member's head records
  /// for it count, so the member finishes what it had begun, and imports nothing else.
  [[nodiscard]] TableFilter make_retired_filter(const Registration& source,
                                                const Head& own_head) const;
  /// The transaction that added the newest of `rules`.
  [[nodiscard]] Sequence get_rule_sequence() const;
};

}  // namespace blobpool
