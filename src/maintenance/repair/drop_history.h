#pragma once

#include "gc/round/head_set.h"
#include "maintenance/repair/ref_table.h"
#include "refs/state/namespace_summary.h"

namespace blobpool::gc {

/// What a follower's log and checkpoint show about why it lacks refs of a source.
struct DropHistory {
  /// True if the follower, which lacks `named`, has provably dropped it by itself and without a
  /// replacement. The source had the ref at `source_sequence`. `has_own_refs` is true if the
  /// follower has written refs of that table.
  [[nodiscard]] bool is_own_drop(const NamedRef& named, Sequence source_sequence,
                                 bool has_own_refs) const;

  /// Without a put in the same table and transaction.
  RefTable own_drops;
  RefTable other_drops;
  NamespaceSummary checkpoint_summary;
  /// The log has every drop that the source has made after this sequence.
  Sequence start_sequence = 0;
};

/// Adds to `source_drops` the drops that `follower` has relinked directly from `source`.
Task<Result<DropHistory>> read_drop_history(Job& job, const MemberHead& follower,
                                            NamespaceId source, RefTable& source_drops);

}  // namespace blobpool::gc
