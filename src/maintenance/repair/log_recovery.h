#pragma once

#include <optional>
#include <string>
#include <vector>

#include "gc/round/head_set.h"
#include "maintenance/member_client.h"
#include "maintenance/repair/recovered_state.h"

namespace blobpool::gc {

/// What a damaged namespace's own objects still tell.
struct RecoveredLog {
  RecoveredState state;
  /// The newest readable version of the head, which may be a copy by its holder or by a repair.
  std::optional<Head> head;
  /// `head` is the copy that the namespace's last holder has saved, and so has no successor.
  bool is_head_saved = false;
  /// False if `state` is certainly the namespace's last one.
  bool may_be_incomplete = false;
  /// The log is known up to this transaction, and may lack drops after it.
  Sequence intact_sequence = 0;
  /// The newest transaction that its own objects show.
  Sequence last_sequence = 0;
  /// The newest transaction that another member is known to have applied.
  Sequence replicated_sequence = 0;
  /// Likewise, for a member that follows all tables.
  Sequence fully_replicated_sequence = 0;
  /// That of the checkpoint, if some of its refs are unreadable.
  Sequence lost_checkpoint_sequence = 0;
  /// That of the checkpoint, if its summary, which has the earlier gaps, is unreadable.
  Sequence lost_summary_sequence = 0;
  /// The transactions before `last_sequence` whose segments are unreadable. Oldest first.
  std::vector<SequenceGap> lost_ranges;
  /// The first and last name of each readable shard of the checkpoint, and its summary.
  std::vector<std::pair<RefName, RefName>> intact_ranges;
  NamespaceSummary checkpoint_summary;
  /// If false, the checkpoint also covers the names outside `intact_ranges`.
  bool has_lost_range = false;
  /// Those of the heads from which `state` has taken refs.
  std::vector<CarriedBlob> carried_blobs;
  /// See RepairedNamespace.
  std::vector<std::string> losses;

  /// True if the checkpoint would hold the ref unless it had been dropped.
  [[nodiscard]] bool is_covered_by_checkpoint(const NamedRef& named) const;
};

/// Reads the objects that the member's head names. Without a readable head, it reads every object
/// of the namespace.
Task<Result<RecoveredLog>> recover_log(Job& job, MemberClient& members, const MemberHead& member);

/// A holder stops serving within one TTL of damage to its head, and has saved a copy by then.
Task<> wait_for_damaged_lease(Job& job);

/// True if the last holder of `member` has noticed damage to its head, and saved a copy.
Task<Result<bool>> has_saved_head(Job& job, MemberClient& members, const MemberHead& member);

}  // namespace blobpool::gc
