#include "replication/follow/source_selection.h"

#include <algorithm>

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

}  // namespace

SourceFilters make_rule_filters(std::span<const FollowRule> rules, const HandoverSet& handovers,
                                const std::string& own_name) {
  SourceFilters filters;
  for (const FollowRule& rule : rules) filters[rule.member].add_pattern(rule.table_pattern);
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
  SourceFilters filters = make_rule_filters(rules, summary.get_handover_set(), own_name);
  add_unaccepted_tables(*this, filters);
  return filters;
}

TableFilter SourceSelection::make_retired_filter(const Registration& source,
                                                 const Head& own_head) const {
  SourceFilters filters;
  if (const FollowCursor* cursor = own_head.find_cursor(source.namespace_id)) {
    std::vector<FollowRule> recorded_rules = rules;
    std::erase_if(recorded_rules, [&](const FollowRule& rule) {
      return summary.get_rule_sequence(rule) > cursor->rule_sequence;
    });
    filters = make_rule_filters(recorded_rules, summary.get_handover_set(), own_name);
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
