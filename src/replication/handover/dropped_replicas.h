#pragma once

#include "refs/state/namespace_state.h"
#include "replication/follow/table_writers.h"

namespace blobpool {

/// Returns the parts of `tables` that `writer` has, and whose replica `own` has dropped or
/// replaced. After a promotion, the writer and its followers would replicate those drops.
Task<Result<std::vector<NamedRef>>> list_dropped_replicas(const NamespaceState& writer,
                                                          const NamespaceState& own,
                                                          std::vector<std::string> tables,
                                                          RequestOptions options);

/// Returns those `refs` of `holder` whose replicated drop would remove content that it shows. Omits
/// a ref that is hidden, or that has an equal one which `dropping_member` has not seen.
Task<Result<std::vector<NamedRef>>> select_last_refs(const NamespaceState& holder,
                                                     const NamespaceSummary& dropping_member,
                                                     TableWriters writers,
                                                     std::vector<NamedRef> refs);

}  // namespace blobpool
