#pragma once

#include "refs/head/lease.h"

// Writes the immutable objects that a head names.

namespace blobpool {

/// Uploads `content` under a key of the lease's current generation.
Task<Result<LogObject>> store_log_object(Pool& pool, const Lease& lease, Bytes content,
                                         RequestClass request_class);
/// The same for the generation of `head`.
Task<Result<LogObject>> store_log_object(Pool& pool, const Head& head, Bytes content,
                                         RequestClass request_class);

/// Returns one stored entry with the batches of consecutive `entries`.
Task<Result<LogEntry>> merge_log_entries(Pool& pool, const Lease& lease,
                                         std::vector<LogEntry> entries, RequestClass request_class);

}  // namespace blobpool
