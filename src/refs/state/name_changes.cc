#include "refs/state/name_changes.h"

namespace blobpool {

NameChanges list_name_changes(const Transaction& transaction) {
  NameChanges changes;
  for (const auto& [table, part, ref] : transaction.retained_refs) {
    NameChange& change = changes[{table, part}];
    change.previous_refs.push_back(ref);
    change.refs.push_back(ref);
    change.has_retained_ref = true;
  }
  for (const auto& [table, part, ref] : transaction.drops) {
    changes[{table, part}].previous_refs.push_back(ref);
  }
  for (const auto& [table, part, ref] : transaction.puts) {
    changes[{table, part}].refs.push_back(ref);
  }
  return changes;
}

void add_retained_refs(Transaction& transaction, RefReader& own_refs) {
  const auto dropped_refs = index_refs(transaction.drops);
  absl::btree_set<std::pair<std::string_view, std::string_view>> names;
  for (const auto* refs : {&transaction.drops, &transaction.puts}) {
    for (const NamedRef& named : *refs) names.emplace(named.table, named.part);
  }
  for (const auto& [table, part] : names) {
    for (Ref& ref : own_refs.get_refs(table, part)) {
      if (dropped_refs.contains({table, part, ref.version})) continue;
      transaction.retained_refs.push_back({std::string(table), std::string(part), std::move(ref)});
    }
  }
}

absl::btree_set<VersionedName> index_refs(const std::vector<NamedRef>& refs) {
  absl::btree_set<VersionedName> index;
  for (const auto& [table, part, ref] : refs) index.emplace(table, part, ref.version);
  return index;
}

}  // namespace blobpool
