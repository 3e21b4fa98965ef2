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

/// Returns the states, within `mask`, that a follower of `sources` can show on top of `committed`.
StateSet list_showable_states(const PoolHistory& history, const std::set<std::string>& sources,
                              const RefState& committed, const RefSet& mask) {
  StateSet states{RefState().merge_with(committed, mask)};
  for (const NamespaceHistory& source : history.namespaces | std::views::values) {
    if (!sources.contains(source.member)) continue;
    StateSet source_states;
    for (const RefState& state : source.get_visible_states() | std::views::reverse) {
      if (committed.includes(state, mask) && (source.discarded_refs & mask).none()) break;
      source_states.insert(RefState().merge_with(state, mask));
    }
    for (const RefState& state : source.lost_states | std::views::values) {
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

/// `ids` are the refs of one name, oldest first. Of several with one content, the
/// first is visible.
bool is_part_shown_as(const PoolHistory& history, const std::vector<RefId>& ids,
                      const ShownValue& shown) {
  const RefCatalog& catalog = history.catalog;
  const Hash hash = shown.value_or(catalog.get_value(ids.front())).content_hash;
  const auto has_other_content = [&](RefId id) {
    return catalog.get_ref(id).ref.content_hash != hash;
  };
  const bool has_several_contents = std::ranges::any_of(ids, has_other_content);
  if (!shown) return has_several_contents;
  return !has_several_contents && catalog.get_value(ids.front()) == shown;
}

/// `live` has refs of one table.
bool is_shown_as(const PoolHistory& history, const RefSet& live,
                 const std::map<std::string, ShownValue>& parts) {
  if (live.count() < parts.size()) return false;
  const RefCatalog& catalog = history.catalog;
  std::map<std::string, std::vector<RefId>> ids_by_part;
  std::vector<RefId> live_ids = catalog.list_ids(live);
  catalog.sort_by_age(live_ids);
  for (const RefId id : live_ids) ids_by_part[catalog.get_ref(id).part].push_back(id);
  return std::ranges::equal(ids_by_part, parts, [&](const auto& ids, const auto& shown) {
    return ids.first == shown.first && is_part_shown_as(history, ids.second, shown.second);
  });
}

RefSet get_observed_refs(const PoolHistory& history, const Observation& observation) {
  RefSet refs = history.catalog.get_table_refs(observation.table);
  if (!observation.part && history.rolled_back_parts.empty()) return refs;
  for (const RefId id : history.catalog.list_ids(refs)) {
    const std::string& part = history.catalog.get_ref(id).part;
    refs[id] = (!observation.part || part == observation.part) &&
               !history.rolled_back_parts.contains(part);
  }
  return refs;
}

}  // namespace

ShownValue get_shown_value(const PartInfo& part) {
  if (part.is_conflicted) return std::nullopt;
  return PartValue{part.content_hash, part.attributes};
}

void check_observation(Recorder& recorder, PoolHistory& history, const ProcessHistory& process,
                       const CallStart& start, Observation observation) {
  if (!check_lease(recorder, process, start)) return;
  NamespaceHistory& own = *process.mounted_namespace;
  // A call that spans a repair must show the rebuilt state, which has index 1, or a later one.
  const bool spans_rebuild = start.time < own.rebuilt_at;
  const RefSet mask = get_observed_refs(history, observation);
  for (const std::string& part : history.rolled_back_parts) observation.parts.erase(part);
  RefState required =
      (spans_rebuild ? RefState() : start.observed).merge_with(observation.required, mask);
  required.live |= required.seen & history.undropped_refs;
  required.live &= ~own.discarded_refs;
  required.seen &= ~own.discarded_refs;

  const auto committed_states =
      own.get_visible_states() |
      std::views::drop(spans_rebuild ? StateIndex{1} : start.get_index(own));
  std::set<std::string> sources;
  for (const CommittedState& committed : committed_states) {
    sources.merge(list_permitted_sources(committed.follow_rules.current, history.table_catalogs,
                                         own.member, observation.table));
  }

  bool has_consistent_state = false;
  // What every state that explains the observation has seen, and what any of them has live.
  std::optional<RefState> certain;
  const RefState* previous = nullptr;
  for (const CommittedState& committed : committed_states) {
    if (previous != nullptr && previous->includes(committed, mask) &&
        committed.includes(*previous, mask))
      continue;
    previous = &committed;
    for (const RefState& state : list_showable_states(history, sources, committed, mask)) {
      if (!is_shown_as(history, state.live, observation.parts)) continue;
      has_consistent_state = true;
      if (!state.includes(required, mask)) continue;
      certain = certain ? RefState{certain->live | state.live, certain->seen & state.seen} : state;
    }
  }

  if (certain) {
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
  const RefCatalog& catalog = history.catalog;
  StateIndex index = own.find_index(parse_position(after_position).value().sequence);
  std::map<std::string, std::map<std::string, ShownValue>> tables;
  for (const auto& [name, refs] : catalog.make_parts(own.states.at(index), own.id)) {
    tables[name.first][name.second] =
        has_several_contents(refs) ? ShownValue() : refs.front().value;
  }
  const auto equals_state = [&](const CommittedState& state) {
    for (const RefId id : state.order) tables.try_emplace(catalog.get_ref(id).table);
    return std::ranges::all_of(tables, [&](const auto& table) {
      return is_hidden_table(table.first) ||
             is_shown_as(history, state.live & catalog.get_table_refs(table.first), table.second);
    });
  };

  auto transaction = changes.transactions.begin();
  for (const CommittedState& state : own.get_visible_states() | std::views::drop(index + 1)) {
    if (state.sequence > last.sequence) break;
    if (transaction != changes.transactions.end() &&
        parse_position(transaction->position).value().sequence == state.sequence) {
      for (const auto& [table, part] : transaction->drops) tables[table].erase(part.name);
      for (const auto& [table, part] : transaction->inserts)
        tables[table][part.name] = get_shown_value(part);
      ++transaction;
    }
    if (!equals_state(state)) break;
    ++index;
  }
  if (transaction == changes.transactions.end() && index == own.find_index(last.sequence)) return;
  recorder.report_violation("wrong_change_feed",
                            "member={} after_position={} differs after sequence={}", own.member,
                            after_position, own.states.at(index).sequence);
}

}  // namespace blobpool::simulation
