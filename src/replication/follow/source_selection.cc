#include "replication/follow/source_selection.h"

#include <algorithm>
#include <ranges>

namespace blobpool {
namespace {

/// With `source`, omits the handovers of other namespaces, which may have its member name.
void add_unaccepted_tables(const SourceSelection& selection, SourceFilters& filters,
                           std::optional<NamespaceId> source = {}) {
  const HandoverSet& handovers = selection.summary.get_handover_set();
  for (const Handover& handover : handovers.list_unaccepted(selection.own_name)) {
    if (std::ranges::contains(selection.copied_handovers, handover)) continue;
    TableFilter all_tables;
    all_tables.add_pattern("*");
    TableFilter tables;
    tables.add_intersection(all_tables, handover);
    for (const Handover& prerequisite : handovers.list_prerequisites(handover)) {
      if (source && prerequisite.old_namespace_id != *source) continue;
      filters[prerequisite.old_writer].add_intersection(tables, prerequisite);
    }
  }
  filters.erase(selection.own_name);
}

/// Includes the writers of handovers, which may have left the pool or joined after `pool_state`.
std::set<std::string> list_member_names(const PoolState& pool_state, const HandoverSet& handovers) {
  std::set<std::string> names;
  for (const Registration& member : pool_state.registrations) names.insert(member.name);
  for (const Handover& handover : handovers.get_handovers())
    names.insert({handover.old_writer, handover.new_writer});
  return names;
}

}  // namespace

bool is_member_pattern(const FollowRule& rule) {
  return rule.member.find_first_of("*?[") != std::string::npos;
}

SourceFilters make_rule_filters(std::span<const FollowRule> rules, const HandoverSet& handovers,
                                const PoolState& pool_state, const std::string& own_name) {
  SourceFilters filters;
  const std::set<std::string> names = list_member_names(pool_state, handovers);
  for (const FollowRule& rule : rules) {
    if (!is_member_pattern(rule)) {
      filters[rule.member].add_pattern(rule.table_pattern);
      continue;
    }
    for (const std::string& name : names) {
      if (matches_table_pattern(rule.member, name)) filters[name].add_pattern(rule.table_pattern);
    }
  }
  filters[own_name].add_pattern("*");
  for (const Handover& handover : handovers.get_handovers()) {
    const auto followed = filters.find(handover.old_writer);
    if (followed == filters.end()) continue;
    filters[handover.new_writer].add_intersection(followed->second, handover);
  }
  filters.erase(own_name);
  return filters;
}

SourceFilters SourceSelection::make_filters() const {
  SourceFilters filters =
      make_rule_filters(rules, summary.get_handover_set(), *pool_state, own_name);
  add_unaccepted_tables(*this, filters);
  return filters;
}

std::vector<std::string> SourceSelection::list_unknown_sources(const SourceFilters& filters) const {
  const auto& handovers = summary.get_handover_set().get_handovers();
  std::vector<std::string> names;
  for (const std::string& name : filters | std::views::keys) {
    const Registration* registration = pool_state->find_registration(name);
    const bool is_named = std::ranges::contains(rules, name, &FollowRule::member) ||
                          std::ranges::contains(handovers, name, &Handover::new_writer);
    if ((registration == nullptr || registration->is_dropped) && is_named &&
        !std::ranges::contains(handovers, name, &Handover::old_writer)) {
      names.push_back(name);
    }
  }
  return names;
}

TableFilter SourceSelection::make_retired_filter(const Registration& source,
                                                 const Head& own_head) const {
  SourceFilters filters;
  if (const FollowCursor* cursor = own_head.find_cursor(source.namespace_id)) {
    std::vector<FollowRule> recorded_rules = rules;
    std::erase_if(recorded_rules, [&](const FollowRule& rule) {
      return summary.get_rule_sequence(rule) > cursor->rule_sequence;
    });
    filters = make_rule_filters(recorded_rules, summary.get_handover_set(), *pool_state, own_name);
  }
  add_unaccepted_tables(*this, filters, source.namespace_id);
  return filters[source.name];
}

Sequence SourceSelection::get_rule_sequence() const {
  Sequence sequence = 0;
  for (const FollowRule& rule : rules)
    sequence = std::max(sequence, summary.get_rule_sequence(rule));
  return sequence;
}

}  // namespace blobpool
