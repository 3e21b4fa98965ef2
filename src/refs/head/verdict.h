#pragma once

#include "refs/head/head_store.h"

namespace blobpool {

/// Returns the head on which the write that ends `current`'s epoch must build: the unconfirmed
/// batch is kept or void, and `verdict` records which. Nothing is decided until that write lands.
///
/// A prepared batch is void. A committed one is void only if its holder says that it will never
/// confirm it (spec/verdict.pml), or one of its registers lacks it (spec/witness.pml). Fails with a
/// transient error while the holder may still do so.
Task<Result<Head>> resolve_batch_outcome(Pool& pool, EffectiveHead current, RequestOptions options);

/// True if every blob that was uploaded beside the head's last batch is in the bucket.
Task<Result<bool>> has_required_blobs(Pool& pool, const Head& head, RequestOptions options);

/// Appends a confirmed batch of `generation` with one transaction to a head that ends an epoch.
Task<Status> append_transaction(Pool& pool, Head& head, Transaction transaction,
                                Generation generation, RequestOptions options);

}  // namespace blobpool
