#pragma once

#include "gc/index/index_store.h"
#include "gc/leader/shared_state.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {

/// What a repair would undo on one follower of a diverged source.
struct Rollback {
  NamespaceId follower{};
  /// The lost transactions that the follower has applied.
  SequenceGap lost;
  /// False if the follower's log starts after the first of them.
  bool is_log_complete = false;
  /// The refs that they have dropped, and that the source would reissue.
  std::vector<NamedRef> refs;
};

/// Fails with `conflict` unless `rollback.refs` provably replace the lost refs: their blobs exist
/// and are in no delete list, and the logs show that no member has merged or dropped a lost ref by
/// itself.
Task<Status> check_rollback(IndexStore& store, SharedState& shared, const MemberHead& source,
                            const Rollback& rollback);

}  // namespace blobpool::gc
