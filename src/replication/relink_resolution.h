#pragma once

#include "refs/state/namespace_state.h"
#include "replication/table_filter.h"

// A followed table is an observed-remove set. A ref is put at most once, because the table's
// version vector remembers it; a drop removes only the version that it names. Every log is in
// causal order, so chains, diamonds and mutual follows neither echo nor resurrect a part. A
// relocation changes only a ref that the follower has, and only to a greater manifest.

namespace blobpool {

/// Returns the part of a source's transaction that changes `own`.
Transaction resolve_transaction(const Transaction& source_transaction, const TableFilter& filter,
                                const NamespaceState& own, const Runtime& runtime);

/// Adds to `transaction` the effect of the source's whole log on one table. `reissued` is the
/// source's own version at its reissued sequence.
void resolve_table(const std::string& table, const NamespaceState& source, const Version& reissued,
                   const NamespaceState& own, Transaction& transaction);

/// Fills in Transaction::retained_refs.
void add_retained_refs(Transaction& transaction, const RefTable& own_refs);

/// Counts the puts of `transaction` whose name already has other content.
std::size_t count_conflicts(const Transaction& transaction, const RefTable& own_refs);

}  // namespace blobpool
