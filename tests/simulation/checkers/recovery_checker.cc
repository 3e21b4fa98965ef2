#include "simulation/checkers/recovery_checker.h"

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {
namespace {

std::set<std::pair<RefName, Hash>> list_contents(const std::vector<NamedRef>& refs) {
  std::set<std::pair<RefName, Hash>> contents;
  for (const NamedRef& ref : refs) contents.emplace(ref.get_name(), ref.ref.content_hash);
  return contents;
}

}  // namespace

bool is_void_snapshot(const NamespaceHistory& own, const Transaction& transaction) {
  const std::string prefix = kHiddenTablePrefix + std::string(".void-");
  return !own.last_batch && transaction.drops.empty() &&
         std::ranges::all_of(transaction.puts,
                             [&](const NamedRef& put) { return put.table.starts_with(prefix); });
}

bool record_reissue(const PoolHistory& history, NamespaceHistory& own,
                    const Transaction& transaction) {
  if (own.lost_states.empty() || transaction.skipped_versions.empty() ||
      list_contents(transaction.drops) != list_contents(transaction.puts)) {
    return false;
  }
  const RefCatalog& catalog = history.catalog;
  for (const auto& [table, skipped, first_sequence] : transaction.skipped_versions) {
    for (const RefId id : catalog.list_ids(catalog.get_table_refs(table))) {
      const Version& version = catalog.get_ref(id).ref.version;
      if (version.origin == own.id && version <= skipped) own.states.back().seen.set(id);
    }
  }
  return true;
}

}  // namespace blobpool::simulation
