#pragma once

#include <map>
#include <string>
#include <vector>

#include "pool/catalog_changes.h"
#include "refs/state/namespace_state.h"

// Compares the members' states before a move has any effect.
//
// A replica is retained if its writer's drops no longer reach its holder. A move makes the drops of
// each of its two members reach the other's followers, so it could delete such a part's last ref.

namespace blobpool {

/// By table.
using RetainedReplicaErrors = std::map<std::string, Error>;
/// By member name.
using MemberStates = std::map<std::string, const NamespaceState*>;

/// Returns the tables that `request` moves, and in which the new writer, whose summary is `own`,
/// has had a retained replica of the old writer, or a part of its own. Usually there is none.
std::vector<std::string> list_tables_to_compare(Pool& pool, const MoveRequest& request,
                                                const NamespaceSummary& own);

/// Describes, for each of `tables` that has one, a retained replica that the move would drop, and
/// whose content neither its holder nor the new writer has under that name in another ref.
/// `states` includes the two members of `request`.
Task<Result<RetainedReplicaErrors>> find_retained_replicas(Pool& pool, MoveRequest request,
                                                           std::vector<std::string> tables,
                                                           MemberStates states);

/// Fails if `other`, a writer of the ambiguous `table`, has dropped a replica that `selected` has,
/// and has put a part that `selected` would gain: if that was a merge, its rows would count twice.
Task<Status> check_replica_merges(Pool& pool, MoveRequest request, std::string table,
                                  const NamespaceState& other, const NamespaceState& selected);

}  // namespace blobpool
