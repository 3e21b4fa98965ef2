#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "refs/state/ref_reader.h"

namespace blobpool {

/// By table and part, which point into the transaction.
using NameChanges = std::map<std::pair<std::string_view, std::string_view>, NameChange>;

/// Covers the names that `transaction` drops or puts.
NameChanges list_name_changes(const Transaction& transaction);

/// Fills in Transaction::retained_refs, from the refs before the transaction.
void add_retained_refs(Transaction& transaction, RefReader& own_refs);

/// A table, a part and a version. The strings point into `refs`.
using VersionedName = std::tuple<std::string_view, std::string_view, Version>;
absl::btree_set<VersionedName> index_refs(const std::vector<NamedRef>& refs);

}  // namespace blobpool
