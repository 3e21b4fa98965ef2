#include "simulation/model/pool_history.h"

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {

StateIndex NamespaceHistory::find_index(Sequence sequence) const {
  return std::ranges::upper_bound(states, sequence, {}, &CommittedState::sequence) -
         states.begin() - 1;
}

std::span<const CommittedState> NamespaceHistory::get_visible_states() const {
  const bool is_hidden = last_batch && last_batch->is_late;
  return std::span(states).first(is_hidden ? last_batch->first_index : states.size());
}

bool ProcessHistory::is_surely_following(const StoredFollowRules& stored, std::string_view source,
                                         const std::string& table) const {
  std::vector<FollowRule> rules = apply_configured_rules(stored, configured_rules);
  remove_other_rules(rules, stored.current);
  for (const std::vector<FollowRule>& requested : requested_rules)
    remove_other_rules(rules, requested);
  return is_followed(rules, source, table);
}

Duration PoolHistory::get_total_clock_error() const {
  Duration error{};
  for (const auto& [name, process] : processes)
    error += process.clock_jump + process.clock_standstill;
  return error;
}

bool PoolHistory::is_explained_by_damage(const Error& error, const CallStart& start) const {
  const auto is_named = [&](const std::string& key) {
    return key.starts_with("blobs/") && error.message.contains(key);
  };
  // A call can join the load of a manifest that began up to a request timeout earlier.
  return error.code == ErrorCode::corrupt &&
         (start.time - 10s <= damage_end || std::ranges::any_of(lost_keys, is_named));
}

CallStart PoolHistory::begin_call(const ProcessHistory& process, WallTime now) const {
  CallStart start{.time = now, .catalog_index = table_catalogs.size() - 1};
  for (const auto& [id, history] : namespaces)
    start.confirmed_indexes[id] = history.confirmed_index;
  if (const NamespaceHistory* own = find_namespace(process.member)) start.observed = own->observed;
  return start;
}

const NamespaceHistory* PoolHistory::find_namespace(std::string_view member) const {
  const auto entry = std::ranges::find_if(namespaces, [&](const auto& candidate) {
    return candidate.second.member == member && !candidate.second.is_retired();
  });
  return entry == namespaces.end() ? nullptr : &entry->second;
}

bool PoolHistory::has_undropped_ref(RefSet refs, const RefName& name,
                                    const Hash& content_hash) const {
  for (const auto& [id, other] : namespaces) {
    refs &= other.states.back().live | ~other.states.back().seen;
  }
  return std::ranges::any_of(catalog.list_ids(refs), [&](RefId id) {
    return catalog.get_ref(id).get_name() == name &&
           catalog.get_value(id).content_hash == content_hash;
  });
}

bool PoolHistory::has_retired_namespace(const std::string& member) const {
  return std::ranges::any_of(namespaces | std::views::values, [&](const NamespaceHistory& other) {
    return other.member == member && other.is_retired();
  });
}

RefSet PoolHistory::select_written_refs(const NamespaceHistory& member,
                                        const Catalog& table_catalog,
                                        const std::string& table) const {
  RefSet refs = member.states.back().live & catalog.get_table_refs(table);
  for (const RefId id : catalog.list_ids(refs)) {
    const std::string& origin = namespaces.at(catalog.get_ref(id).ref.version.origin).member;
    refs[id] = table_catalog.get_ref_writer(table, origin) == member.member;
  }
  return refs;
}

std::set<std::string> PoolHistory::list_writers(NamespaceId origin,
                                                const std::string& table) const {
  std::set<std::string> writers;
  for (const Catalog& version : table_catalogs)
    writers.insert(version.get_ref_writer(table, namespaces.at(origin).member));
  return writers;
}

bool PoolHistory::has_follow_path(const NamespaceHistory& follower, const NamespaceHistory& source,
                                  const std::string& table) const {
  std::vector<const NamespaceHistory*> reached{&follower};
  for (std::size_t index = 0; index < reached.size(); ++index) {
    const NamespaceHistory& current = *reached[index];
    // A rule that a last batch adds or removes may or may not take effect.
    const auto is_source = [&](const NamespaceHistory& other) {
      return std::ranges::all_of(current.states | std::views::drop(current.confirmed_index),
                                 [&](const CommittedState& state) {
                                   return current.holder == nullptr
                                              ? is_followed(state.follow_rules.current,
                                                            other.member, table)
                                              : current.holder->is_surely_following(
                                                    state.follow_rules, other.member, table);
                                 });
    };
    for (const NamespaceHistory& other : namespaces | std::views::values) {
      if (!other.is_retired() && !std::ranges::contains(reached, &other) && is_source(other))
        reached.push_back(&other);
    }
  }
  return std::ranges::contains(reached, &source);
}

}  // namespace blobpool::simulation
