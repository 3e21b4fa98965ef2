#include "simulation/checkers/read_checker.h"

#include <absl/hash/hash.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <unordered_set>

#include "member/position.h"

namespace blobpool::simulation {
namespace {

struct StateHash {
  std::size_t operator()(const RefState& state) const {
    return absl::HashOf(std::hash<RefSet>()(state.live), std::hash<RefSet>()(state.seen));
  }
};

// Can hold the product of the sources' state counts, so it needs insertion in constant time.
using StateSet = std::unordered_set<RefState, StateHash>;

/// Returns the states, within `mask`, that `process` can show on top of `committed`.
StateSet list_showable_states(const PoolHistory& history, const ProcessHistory& process,
                              const RefState& committed, const std::string& table,
                              const RefSet& mask) {
  StateSet states{RefState().merge_with(committed, mask)};
  for (const NamespaceHistory& source : history.namespaces | std::views::values) {
    const auto is_source = [&](const auto& rules) {
      return is_followed(rules, source.member, table);
    };
    if (std::ranges::none_of(process.rule_sets, is_source)) continue;
    StateSet source_states;
    for (const RefState& state : source.states | std::views::reverse) {
      if (committed.includes(state, mask)) break;
      source_states.insert(RefState().merge_with(state, mask));
    }
    for (const RefState& state : std::ranges::to<std::vector>(states)) {
      for (const RefState& source_state : source_states) {
        states.insert(state.merge_with(source_state, mask));
      }
    }
  }
  return states;
}

/// Of several refs of one name, the oldest is visible. The order of those that are not committed
/// yet is unknown.
bool is_shown_as(const RefCatalog& catalog, const CommittedState& committed, const RefSet& live,
                 const std::map<std::string, PartValue>& parts) {
  std::map<std::string_view, bool> matches;
  const auto is_match = [&](RefId id) {
    const auto entry = parts.find(catalog.get_ref(id).part);
    return entry != parts.end() && entry->second == catalog.get_value(id);
  };
  for (const RefId id : catalog.list_ids(live & ~committed.live)) {
    matches[catalog.get_ref(id).part] |= is_match(id);
  }
  for (const RefId id : committed.order | std::views::reverse) {
    if (live[id]) matches[catalog.get_ref(id).part] = is_match(id);
  }
  return matches.size() == parts.size() &&
         std::ranges::all_of(matches | std::views::values, std::identity());
}

RefSet get_observed_refs(const RefCatalog& catalog, const Observation& observation) {
  RefSet refs = catalog.get_table_refs(observation.table);
  if (!observation.part) return refs;
  for (const RefId id : catalog.list_ids(refs))
    refs[id] = catalog.get_ref(id).part == observation.part;
  return refs;
}

using ChangeSet = std::multiset<std::pair<RefName, PartValue>>;

ChangeSet make_change_set(const std::vector<PartChange>& changes) {
  ChangeSet change_set;
  for (const auto& [table, part] : changes)
    change_set.insert({{table, part.name}, {part.content_hash, part.attributes}});
  return change_set;
}

ChangeSet make_change_set(const RefCatalog& catalog, const RefSet& refs) {
  ChangeSet change_set;
  for (const RefId id : catalog.list_ids(refs)) {
    if (is_hidden_table(catalog.get_ref(id).table)) continue;
    change_set.emplace(catalog.get_ref(id).get_name(), catalog.get_value(id));
  }
  return change_set;
}

}  // namespace

bool check_lease(Recorder& recorder, const PoolHistory& history, const ProcessHistory& process,
                 const CallStart& start) {
  if (start.time >= process.lease_end + history.store_clock_skew && !history.has_faulty_clocks) {
    recorder.report_violation("served_without_lease", "process={}", process.name);
  }
  return start.time < process.lease_end;
}

void check_observation(Recorder& recorder, PoolHistory& history, const ProcessHistory& process,
                       const CallStart& start, const Observation& observation) {
  if (!check_lease(recorder, history, process, start)) return;
  NamespaceHistory& own = *process.mounted_namespace;
  const RefSet mask = get_observed_refs(history.catalog, observation);
  const RefState required = start.observed.merge_with(observation.required, mask);

  bool has_consistent_state = false;
  // What every state that explains the observation has seen, and what any of them has live.
  std::optional<RefState> certain;
  const RefState* previous = nullptr;
  for (const CommittedState& committed : own.states | std::views::drop(start.get_sequence(own))) {
    if (previous != nullptr && previous->includes(committed, mask)) continue;
    previous = &committed;
    for (const RefState& state :
         list_showable_states(history, process, committed, observation.table, mask)) {
      if (!is_shown_as(history.catalog, committed, state.live, observation.parts)) continue;
      has_consistent_state = true;
      if (!state.includes(required, mask)) continue;
      certain = certain ? RefState{certain->live | state.live, certain->seen & state.seen} : state;
    }
  }

  if (certain) {
    if (start.observation_period != own.observation_period) return;
    own.observed_epoch = own.head.epoch;
    own.observed = own.observed.merge_with({certain->live & certain->seen, certain->seen}, mask);
    return;
  }
  recorder.report_violation(has_consistent_state ? "read_regressed" : "inconsistent_read",
                            "process={} table={} shown={} committed={} required_live={}",
                            process.name, observation.table, observation.parts | std::views::keys,
                            history.catalog.describe_refs(own.states.back().live & mask),
                            history.catalog.describe_refs(required.live & mask));
}

void check_changes(Recorder& recorder, const PoolHistory& history, std::string_view after_position,
                   const ChangeList& changes) {
  const Version last = parse_position(changes.position).value();
  const NamespaceHistory& own = history.namespaces.at(last.origin);
  std::vector<std::pair<ChangeSet, ChangeSet>> actual;
  for (const CommittedTransaction& transaction : changes.transactions) {
    actual.emplace_back(make_change_set(transaction.drops), make_change_set(transaction.inserts));
  }
  std::vector<std::pair<ChangeSet, ChangeSet>> expected;
  for (Sequence sequence = parse_position(after_position).value().sequence;
       sequence < std::min(last.sequence, own.get_sequence()); ++sequence) {
    const RefSet& before = own.states[sequence].live;
    const RefSet& after = own.states[sequence + 1].live;
    const auto& [drops, inserts] =
        expected.emplace_back(make_change_set(history.catalog, before & ~after),
                              make_change_set(history.catalog, after & ~before));
    if (drops.empty() && inserts.empty()) expected.pop_back();
  }
  if (actual == expected && last.sequence <= own.get_sequence()) return;
  recorder.report_violation("wrong_change_feed", "member={} after_position={}", own.member,
                            after_position);
}

}  // namespace blobpool::simulation
