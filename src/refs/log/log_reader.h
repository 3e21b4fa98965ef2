#pragma once

#include <functional>
#include <vector>

#include "format/head.h"
#include "format/log.h"
#include "pool/pool.h"

// Reads what a head names, verified, in parallel and in bounded memory. Each function fails with
// `not_found` if an object is gone: the caller then reads the head again, and treats it as damage
// only if the new version still names the object. `head` must outlive the call.

namespace blobpool {

Task<Result<Bytes>> read_log_object(Pool& pool, NamespaceId id, LogObject object,
                                    RequestOptions options);

/// `encoded` is the batch as encode_batch() returned it.
using BatchVisitor = std::function<Task<Status>(Batch batch, Bytes encoded)>;

/// Visits, in order, every batch whose last sequence is above `after_sequence`. Fails with
/// `corrupt` on a gap, and with `unproven` if the head no longer retains all of them.
Task<Status> read_batches(Pool& pool, const Head& head, Sequence after_sequence,
                          RequestOptions options, BatchVisitor visit);

/// The same, but fails with `conflict`, before any visit, if the head's history lacks `cursor`.
Task<Status> read_batches(Pool& pool, const Head& head, LogCursor cursor, RequestOptions options,
                          BatchVisitor visit);

/// True if the head's log continues from `cursor`. False if it is trimmed past the cursor, or has
/// another history, as after a restore of an earlier head. Reads at most one segment.
Task<Result<bool>> is_in_history(Pool& pool, const Head& head, LogCursor cursor,
                                 RequestOptions options);

/// The stored bytes that load_state() reads.
std::uint64_t get_scan_size(const Head& head);

/// After a large scan, frees what the allocator would keep of the decoding buffers.
Task<> release_scan_memory(Pool& pool, const Head& head);

/// Reads and decodes objects in parallel, and visits them in order.
Task<Status> read_summaries(Pool& pool, NamespaceId id, std::vector<LogObject> objects,
                            RequestOptions options, std::function<void(SummaryRecords)> visit);

Task<Result<TableDirectory>> read_directory(Pool& pool, NamespaceId id, ContentKey key,
                                            RequestOptions options);
/// Loads the directories that the transactions of `batch` name.
Task<Status> load_directories(Pool& pool, NamespaceId id, Batch& batch, RequestOptions options);

}  // namespace blobpool
