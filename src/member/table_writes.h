#pragma once

#include "member/request_services.h"

// The rules for every transaction that a client causes: a put needs the member's claim of the
// table, and only a ref's writer drops or replaces it.

namespace blobpool {

/// Fails with `conflict` if `builder` removes a ref of another writer. The exception is a
/// transaction that empties a table which the member has never written and does not follow:
/// `builder` then discards that table.
Status check_replica_drops(const CatalogServices& services, TransactionBuilder& builder);

/// Commits `request` under both rules. If it is otherwise valid, but puts a ref into a table that
/// the member has not claimed, this claims the table and submits the request again.
Task<Result<CommitOutcome>> commit_with_claims(const CatalogServices& services,
                                               QueuedRequest request);

}  // namespace blobpool
