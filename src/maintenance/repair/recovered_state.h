#pragma once

#include "format/head.h"
#include "maintenance/repair/ref_table.h"
#include "pool/pool.h"
#include "refs/limits.h"
#include "refs/state/namespace_summary.h"

namespace blobpool::gc {

/// A namespace that is assembled from overlapping and incomplete sources, so that any change may
/// already be applied, or lack its predecessor.
struct RecoveredState {
  RefTable refs;
  NamespaceSummary summary;
  /// The refs that replayed batches have dropped.
  RefTable drops;

  /// Of two manifests of one ref it keeps the greater, as a follower does.
  void put_ref(const NamedRef& named);
  void drop_ref(const NamedRef& named);
  /// The directories of `batch` must be loaded.
  Task<Status> replay_batch(Pool& pool, Batch batch);
  /// Consumes the refs. The checkpoint is at the sequence of `head`.
  Task<Result<Checkpoint>> store_checkpoint(Pool& pool, const Head& head, SummaryRecords records,
                                            LogLimits limits);

 private:
  void replay_changes(const Transaction& transaction);
};

}  // namespace blobpool::gc
