#pragma once

#include <string>

#include "pool/pool.h"
#include "refs/state/namespace_summary.h"

// What remains known of a dropped member's history after the collector has freed its log.

namespace blobpool {

/// The object in which `member drop` saves the namespace's recent idempotency keys and its gaps.
/// Its `own_change_sequence` is that of the last transaction that added a ref. Its
/// `table_versions` names the tables to which the newest transactions with a key have added refs.
std::string make_saved_summary_key(NamespaceId id);

/// Returns an empty summary if that object does not exist.
Task<Result<SummaryRecords>> load_saved_summary(Pool& pool, NamespaceId id, RequestOptions options);

/// The last transaction of `origin` that `own` is known to reflect, directly or through a relay.
Sequence get_last_seen_sequence(const NamespaceSummary& own, NamespaceId origin);

}  // namespace blobpool
