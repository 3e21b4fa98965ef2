#include "simulation/checkers/snapshot_checker.h"

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {
namespace {

const SnapshotStep* find_creation(const TrackedWrite& write) {
  const auto* step = std::get_if<SnapshotStep>(&write.attempted_steps.front().front());
  return step != nullptr && step->kind == SnapshotStep::Kind::create ? step : nullptr;
}

RefSet select_saved_tables(const RefCatalog& catalog, const SnapshotStep& step) {
  return catalog.select_tables([&](const std::string& table) {
    return step.table.empty() ? !is_hidden_table(table) : table == step.table;
  });
}

/// True if `saved`, whose tables have `prefix`, has each name of `shown` with exactly one content.
/// It may omit a ref only if the name has several contents and the ref's origin may be ignored.
bool is_snapshot_of(const PoolHistory& history, const RefSet& shown, const RefSet& saved,
                    const std::string& prefix) {
  const RefCatalog& catalog = history.catalog;
  std::set<std::pair<RefName, Version>> unmatched_versions;
  for (const RefId id : catalog.list_ids(saved))
    unmatched_versions.emplace(catalog.get_ref(id).get_name(), catalog.get_ref(id).ref.version);

  std::map<RefName, std::set<Hash>> hashes_by_name;
  for (const RefId id : catalog.list_ids(shown)) {
    const auto& [table, part, ref] = catalog.get_ref(id);
    const RefName name(prefix + table, part);
    if (unmatched_versions.erase({name, ref.version}) == 0) return false;
    hashes_by_name[name].insert(ref.content_hash);
  }
  return unmatched_versions.empty() &&
         std::ranges::all_of(hashes_by_name | std::views::values,
                             [](const std::set<Hash>& hashes) { return hashes.size() == 1; });
}

}  // namespace

bool is_attached_snapshot(const PoolHistory& history, const TrackedWrite& write,
                          const NamespaceHistory& own) {
  const SnapshotStep* step = find_creation(write);
  if (step == nullptr) return false;
  const RefCatalog& catalog = history.catalog;
  const std::string prefix = kHiddenTablePrefix + step->snapshot + kHiddenTablePrefix;
  const RefSet copies =
      catalog.select_tables([&](const std::string& table) { return table.starts_with(prefix); });
  if ((own.states[own.get_last_index() - 1].live & copies).any()) return false;

  const RefSet selected = select_saved_tables(catalog, *step);
  for (StateIndex first = write.first_start.get_index(own); first < own.get_last_index(); ++first) {
    RefSet shown = own.states[first].live;
    for (StateIndex next = first + 1; next <= own.get_last_index(); ++next) {
      if (is_snapshot_of(history, shown & selected, own.states.back().live & copies, prefix))
        return true;
      if (own.states[next].relinked_from)
        shown ^= own.states[next - 1].live ^ own.states[next].live;
    }
  }
  return false;
}

bool may_save_conflicted_part(const RefCatalog& catalog, const TrackedWrite& write,
                              const NamespaceHistory& own, const CallStart& start) {
  const SnapshotStep* step = find_creation(write);
  if (step == nullptr) return false;
  CommittedState state = own.states.at(start.get_index(own));
  state.order = catalog.list_ids((state.live | ~state.seen) & select_saved_tables(catalog, *step));
  return std::ranges::any_of(catalog.make_parts(state, own.id) | std::views::values,
                             has_several_contents);
}

}  // namespace blobpool::simulation
