#pragma once

#include "refs/state/namespace_state.h"

namespace blobpool {

/// Returns the parts of `tables` that `writer` has, and whose replica `own` has dropped or
/// replaced. After a promotion, the writer and its followers would replicate those drops.
Task<Result<std::vector<NamedRef>>> list_dropped_replicas(const NamespaceState& writer,
                                                          const NamespaceState& own,
                                                          std::vector<std::string> tables,
                                                          RequestOptions options);

}  // namespace blobpool
