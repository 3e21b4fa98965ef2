#pragma once

#include "replication/follow/follower.h"

namespace blobpool {

/// Makes the followers converge after this namespace's head has been restored to an earlier
/// version.
///
/// A follower may have applied the lost transactions, and never relinks a version twice, so a ref
/// whose drop was lost would stay absent there. The origin therefore *reissues* its refs: it gives
/// each a new version, and records that all its earlier versions are dropped. It learns of the
/// rollback from a follower's request, or from the cursors in the other heads.
class RollbackRecovery {
 public:
  /// Starts its loops on the pool's runtime.
  RollbackRecovery(Pool& pool, Namespace& own_namespace, const Follower& follower);

  /// Records that a follower has applied `sequence`, which this namespace's history lacks.
  void report_lost_sequence(Sequence sequence);

 private:
  Task<> run_reissues();
  Task<Status> reissue_refs(Sequence lost_sequence);
  Task<> watch_cursors();
  /// Reports the lost sequence that the head of `member` records. Returns its cursor's sequence if
  /// that does not yet show it to follow this history, and zero after a transient error.
  Task<std::optional<Sequence>> check_cursor(NamespaceId member, SequenceGap gap);

  Pool& pool_;
  Runtime& runtime_;
  Namespace& own_namespace_;
  NamespaceMemory& memory_;
  const Follower& follower_;
  Sequence lost_sequence_ = 0;
  Condition has_report_;
};

}  // namespace blobpool
