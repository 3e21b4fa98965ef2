#pragma once

#include <functional>
#include <optional>

#include "refs/head/head_store.h"

// The writes of a head by processes that do not hold its lease. They keep its write id.

namespace blobpool {

/// Returns the transaction to append to the log of `resolved_head`, which has no unconfirmed batch.
using FenceTransactionMaker =
    std::function<Task<Result<std::optional<Transaction>>>(const Head& resolved_head)>;

/// Replaces a head by one of the next epoch, which records the verdict on its last batch and
/// invalidates every delayed write of its holder. Uploads the carried blobs first. `state` is
/// not `mounted`; `generation` is one that the pool has reached.
///
/// Makes one attempt. On `precondition_failed` or a transient error, read the head again. Fails
/// with `conflict` if the head is retired or its lease is live, and with a transient error while
/// its holder may still serve.
Task<Status> fence_head(Pool& pool, EffectiveHead current, HeadState state, Generation generation,
                        RequestOptions options, FenceTransactionMaker make_transaction = {});

/// Fences a mounted head, but keeps its generation and the end of its lease, which every takeover
/// and fence_head() still wait for. It is therefore safe while the holder serves.
Task<Status> end_epoch(Pool& pool, EffectiveHead current, RequestOptions options);

/// Resolves a source's head in the background, unless this process already does: ends its epoch if
/// a fence is due, or else records a batch that was seen in time as confirmed if its holder does
/// not answer and its writes are not slow. Unless `is_awaited`, the holder's next renewal gets the
/// time to record the batch first.
void start_head_resolution(Pool& pool, const EffectiveHead& current, bool is_awaited);

/// Returns a version of `current`'s head whose confirmed part has every transaction that was
/// acknowledged when `current` was read. Fails with `unproven` at the deadline.
Task<Result<EffectiveHead>> resolve_last_batch(Pool& pool, EffectiveHead current,
                                               RequestOptions options);

}  // namespace blobpool
