#pragma once

#include "refs/state/namespace_state.h"

// A namespace has diverged if its head lacks transactions that a follower has applied, as after the
// restore of an earlier version. Its tables are then refused until a repair (docs/repair.md).

namespace blobpool {

/// What keeps a follower from converging to a source by a comparison of their states.
struct LostChanges {
  /// The last transaction that the two histories share.
  Sequence shared_sequence = 0;
  /// The source's refs that the follower has dropped because of a lost transaction.
  std::vector<NamedRef> dropped_refs;
  /// The tables in which the follower has seen lost versions that the source has not.
  std::vector<std::string> tables;
  /// The refs that only lost transactions have put, and that the follower still has.
  std::uint64_t inserted_ref_count = 0;
  /// False if the follower's log starts too late, so that `dropped_refs` may include its own drops.
  bool is_exact = true;
  /// True if a repair has left nothing to do.
  bool is_repaired = false;
};

/// Returns the range of the lost transactions if `source` lacks the one with `sequence`.
std::optional<SequenceGap> find_lost_range(const NamespaceState& source, Sequence sequence);

/// Returns nullopt if the follower's cursor is in the history of `source`. The log of
/// `follower_head` must have all that `follower` has relinked from there. Errors are those of
/// refs/log/log_reader.h.
Task<Result<std::optional<LostChanges>>> find_lost_changes(Head follower_head,
                                                           const NamespaceState& follower,
                                                           Registration registration,
                                                           const NamespaceState& source,
                                                           RequestOptions options);

/// Makes Registration::is_diverged() true, unless a repair has followed `head_sequence`.
Task<Status> publish_divergence(Pool& pool, NamespaceId id, Sequence head_sequence);
/// Makes it false, unless a follower has found `head_sequence` or a later one to be diverged.
Task<Status> publish_repair(Pool& pool, NamespaceId id, Sequence head_sequence);

/// A transient error.
Error make_divergence_error(std::string_view member);

}  // namespace blobpool
