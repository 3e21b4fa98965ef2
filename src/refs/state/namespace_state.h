#pragma once

#include <functional>

#include "format/head.h"
#include "pool/pool.h"
#include "refs/runs/record_scanner.h"
#include "refs/state/namespace_summary.h"
#include "refs/state/ref_reader.h"

namespace blobpool {

/// A namespace as of one batch of its log.
struct NamespaceState {
  LayeredRefs refs;
  NamespaceSummary summary;
  Sequence sequence = 0;
  std::uint64_t chain_checksum = 0;

  void apply_transaction(const Transaction& transaction);
  /// Applies the transactions from `first_index` on, and advances to the end of the batch.
  void apply_batch(const Batch& batch, const Bytes& encoded, std::size_t first_index = 0);

  [[nodiscard]] bool is_at(const Head& head) const {
    return sequence == head.get_sequence() && chain_checksum == head.get_chain_checksum();
  }
};

/// Returns the state at `head`. Errors are those of refs/log/log_reader.h.
/// It reads no run, and only the newest idempotency records unless `has_all_keys` is set.
Task<Result<NamespaceState>> load_state(std::shared_ptr<NodeCache> cache, const Head& head,
                                        RequestOptions options, bool has_all_keys = false);

/// Visits the refs that are live at the head's sequence, sorted by table and part. Returns the rest
/// of the namespace's state at that sequence.
Task<Result<SummaryRecords>> scan_refs(Pool& pool, const Head& head, RequestOptions options,
                                       RefVisitor visit);

/// Returns the summary at `head`, without reading the refs. An object that a newer head has
/// replaced gives `unproven`. For `has_all_keys`, see load_state().
Task<Result<NamespaceSummary>> load_summary(Pool& pool, Head head, RequestOptions options,
                                            bool has_all_keys = false);

/// Applies the next batch to the state and returns true, or returns false to request a full load.
using BatchApplier = std::function<bool(const Batch& batch, const Bytes& encoded)>;

/// Passes the batches that `state` lacks to `apply`. Returns false if that cannot bring it to
/// `head`, because the log is trimmed or has another history, or if a full load is cheaper.
Task<Result<bool>> replay_log(Pool& pool, const Head& head, const NamespaceState& state,
                              RequestOptions options, BatchApplier apply);

/// True if replaying the log after `sequence` is possible, and not much more work than a full load.
bool is_replayable(const Head& head, Sequence sequence);

}  // namespace blobpool
