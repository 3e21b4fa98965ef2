#pragma once

#include <string>

#include "pool/pool.h"
#include "refs/state/namespace_summary.h"

// What remains known of a dropped member's history after the collector has freed its log.

namespace blobpool {

/// The object in which `member drop` saves the gaps of the namespace's history.
std::string make_saved_summary_key(NamespaceId id);

/// Call it before retiring the head whose summary is `summary`.
Task<Status> save_sequence_gaps(Pool& pool, NamespaceId id, const NamespaceSummary& summary);

/// Returns an empty summary if that object does not exist.
Task<Result<SummaryRecords>> load_saved_summary(Pool& pool, NamespaceId id, RequestOptions options);

/// The last transaction of `origin` that `own` is known to reflect, directly or through a relay.
Sequence get_last_seen_sequence(const NamespaceSummary& own, NamespaceId origin);

}  // namespace blobpool
