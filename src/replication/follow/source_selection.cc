#include "replication/follow/source_selection.h"

#include <algorithm>
#include <ranges>

#include "base/hashing.h"
#include "format/table_patterns.h"

namespace blobpool {
namespace {

/// Includes the members that the catalog names, which may have left the pool or joined after
/// `pool_state`.
std::set<std::string> list_member_names(const PoolState& pool_state, const Catalog& catalog) {
  std::set<std::string> names;
  for (const Registration& member : pool_state.registrations) names.insert(member.name);
  for (const Succession& succession : catalog.successions)
    names.insert({succession.old_writer, succession.new_writer});
  for (const TableEntry& entry : catalog.tables | std::views::values) {
    for (const FollowLink& link : entry.links) names.insert(link.followed);
  }
  return names;
}

/// By member name.
using MemberPatterns = std::map<std::string, std::set<std::string>>;

/// Returns the members that may create a table in place of one that `patterns` select.
std::set<std::string> list_successors(MemberPatterns patterns, const Catalog& catalog) {
  std::set<std::string> successors;
  for (bool is_changed = true; std::exchange(is_changed, false);) {
    for (const Succession& succession : catalog.successions) {
      for (const std::string& pattern : auto(patterns[succession.old_writer])) {
        if (!may_patterns_overlap(pattern, succession.table_pattern)) continue;
        successors.insert(succession.new_writer);
        is_changed = patterns[succession.new_writer].insert(pattern).second || is_changed;
      }
    }
  }
  return successors;
}

}  // namespace

bool is_member_pattern(const FollowRule& rule) {
  return rule.member.find_first_of("*?[") != std::string::npos;
}

SourceFilters make_rule_filters(std::span<const FollowRule> rules, const Catalog& catalog,
                                const PoolState& pool_state, const std::string& own_name) {
  MemberPatterns patterns{{own_name, {"*"}}};
  const std::set<std::string> names = std::ranges::any_of(rules, is_member_pattern)
                                          ? list_member_names(pool_state, catalog)
                                          : std::set<std::string>();
  std::uint64_t rule_checksum = 0;
  for (const FollowRule& rule : rules) {
    rule_checksum += compute_checksum(rule.table_pattern, compute_checksum(rule.member));
    if (!is_member_pattern(rule)) patterns[rule.member].insert(rule.table_pattern);
    for (const std::string& name : is_member_pattern(rule) ? names : std::set<std::string>()) {
      if (matches_table_pattern(rule.member, name)) patterns[name].insert(rule.table_pattern);
    }
  }
  SourceFilters selected;
  for (const auto& [member, table_patterns] : patterns) {
    for (const std::string& pattern : table_patterns) selected[member].add_pattern(pattern);
  }

  SourceFilters filters = selected;
  std::set<std::string> creators = list_successors(std::move(patterns), catalog);
  for (const auto& [table, entry] : catalog.tables) {
    for (const auto& [followed, source] : entry.links) {
      const auto filter = selected.find(followed);
      if (filter == selected.end() || !filter->second.matches_table(table)) continue;
      if (entry.has_late_links) {
        filters[source].add_table(table);
      } else {
        filters[source].add_new_table(table);
        creators.insert(source);
      }
    }
  }
  for (const std::string& creator : creators) {
    if (filters[creator].matches_all_tables()) continue;
    // Equal checksums stand for equal tables, also between members and between sources.
    filters[creator].add_dependency(
        compute_checksum(creator, compute_checksum(own_name, rule_checksum)));
  }
  filters.erase(own_name);
  return filters;
}

SourceFilters make_source_filters(std::span<const FollowRule> rules,
                                  const NamespaceSummary& summary, const PoolState& pool_state,
                                  const std::string& own_name, const MoveSet& copied_moves) {
  SourceFilters filters = make_rule_filters(rules, summary.get_catalog(), pool_state, own_name);
  for (const auto& [table, entry] : summary.get_catalog().tables) {
    for (const auto& [new_writer, move] : entry.moves) {
      // A member whose move another has taken over may have shown the old writers' parts.
      if (new_writer == own_name ? copied_moves.contains({table, move.epoch})
                                 : !move.old_writers.contains(own_name))
        continue;
      for (const std::string& old_writer : move.old_writers) {
        if (old_writer != own_name) filters[old_writer].add_table(table);
      }
    }
  }
  // An earlier cursor is past the versions that the member has forgotten.
  for (TableFilter& filter : filters | std::views::values) {
    if (summary.get_discard_count() > 0) filter.add_dependency(summary.get_discard_count());
  }
  return filters;
}

std::vector<std::string> list_unknown_sources(const SourceFilters& filters,
                                              std::span<const FollowRule> rules,
                                              const Catalog& catalog, const PoolState& pool_state) {
  const auto& successions = catalog.successions;
  std::vector<std::string> names;
  for (const std::string& name : filters | std::views::keys) {
    const Registration* registration = pool_state.find_registration(name);
    const bool is_named = std::ranges::contains(rules, name, &FollowRule::member) ||
                          std::ranges::contains(successions, name, &Succession::new_writer);
    if ((registration == nullptr || registration->is_dropped) && is_named &&
        !std::ranges::contains(successions, name, &Succession::old_writer)) {
      names.push_back(name);
    }
  }
  return names;
}

}  // namespace blobpool
