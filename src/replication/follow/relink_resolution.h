#pragma once

#include "refs/state/namespace_state.h"
#include "replication/follow/table_writers.h"

// A followed table is an observed-remove set. A ref is put at most once, because the table's
// version vector remembers it; a drop removes only the version that it names. Every log is in
// causal order, so chains, diamonds and mutual follows neither echo nor resurrect a part. A
// relocation changes only a ref that the follower has, and only to a greater manifest.

namespace blobpool {

/// Returns the part of a source's transaction that changes this namespace. Skipped versions only
/// move the version vectors: see expand_skipped_versions().
Transaction resolve_transaction(const Transaction& source_transaction, const TableFilter& filter,
                                const NamespaceSummary& own, RefReader& own_refs,
                                const Runtime& runtime);

/// A member that is dropped and created again reuses its private table, of which followers have
/// kept the refs. Makes `transaction` leave each name that it puts there with only the newer ref.
void replace_private_refs(Transaction& transaction, RefReader& own_refs);

/// Counts the puts of `transaction` whose name already has other content.
std::size_t count_conflicts(const Transaction& transaction);

}  // namespace blobpool
