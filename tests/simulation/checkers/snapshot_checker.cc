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

}  // namespace

bool is_attached_snapshot(const RefCatalog& catalog, const TrackedWrite& write,
                          const NamespaceHistory& own) {
  const SnapshotStep* step = find_creation(write);
  if (step == nullptr) return false;
  const std::string prefix = kHiddenTablePrefix + step->snapshot + kHiddenTablePrefix;
  const RefSet copies =
      catalog.select_tables([&](const std::string& table) { return table.starts_with(prefix); });
  if ((own.states[own.get_last_index() - 1].live & copies).any()) return false;
  const auto list_versions = [&](const RefSet& refs, const std::string& table_prefix) {
    std::set<std::tuple<std::string, std::string, Version>> versions;
    for (const RefId id : catalog.list_ids(refs)) {
      const auto& [table, part, ref] = catalog.get_ref(id);
      versions.emplace(table_prefix + table, part, ref.version);
    }
    return versions;
  };

  const auto saved_versions = list_versions(own.states.back().live & copies, "");
  const RefSet selected = select_saved_tables(catalog, *step);
  for (StateIndex first = write.first_start.get_index(own); first < own.get_last_index(); ++first) {
    RefSet shown = own.states[first].live;
    for (StateIndex next = first + 1; next <= own.get_last_index(); ++next) {
      if (list_versions(shown & selected, prefix) == saved_versions) return true;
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
