#pragma once

#include "refs/head/lease.h"
#include "refs/limits.h"
#include "refs/state/ref_table.h"

// Writes the immutable objects that a head names. They are computed from the bucket, not from a
// member's memory, so they are exact and never delay its readers.

namespace blobpool {

/// Uploads `content` under a key of the lease's current generation.
Task<Result<LogObject>> store_log_object(Pool& pool, const Lease& lease, Bytes content,
                                         RequestClass request_class);

/// Returns one stored entry with the batches of consecutive `entries`.
Task<Result<LogEntry>> merge_log_entries(Pool& pool, const Lease& lease,
                                         std::vector<LogEntry> entries, RequestClass request_class);

/// Returns a checkpoint at the sequence of the lease's current head.
Task<Result<Checkpoint>> write_checkpoint(Pool& pool, const Lease& lease, const LogLimits& limits);

// For a repair, which needs no lease.

Task<Result<LogObject>> store_log_object(Pool& pool, const Head& head, Bytes content,
                                         RequestClass request_class);
/// Returns a checkpoint with the given content, at the sequence of `head`.
Task<Result<Checkpoint>> write_checkpoint(Pool& pool, const Head& head, RefTable refs,
                                          SummaryRecords summary, LogLimits limits);

}  // namespace blobpool
