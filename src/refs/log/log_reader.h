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

/// The stored bytes that scan_refs() reads.
std::uint64_t get_scan_size(const Head& head);

/// After a large scan, frees what the allocator would keep of the decoding buffers.
Task<> release_scan_memory(Pool& pool, const Head& head);

using RefVisitor = std::function<Task<Status>(std::vector<NamedRef> refs)>;

/// Visits the refs that are live at the head's sequence, a shard at a time and in the order of a
/// checkpoint. Returns the rest of the namespace's state at that sequence.
Task<Result<SummaryRecords>> scan_refs(Pool& pool, const Head& head, RequestOptions options,
                                       RefVisitor visit);

}  // namespace blobpool
