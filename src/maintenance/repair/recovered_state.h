#pragma once

#include "refs/state/namespace_summary.h"
#include "refs/state/ref_table.h"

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
  void replay_batch(const Batch& batch);
};

}  // namespace blobpool::gc
