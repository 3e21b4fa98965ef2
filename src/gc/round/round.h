#pragma once

#include <functional>
#include <vector>

#include "gc/index/index_builder.h"
#include "gc/leader/shared_state.h"

namespace blobpool::gc {

/// What a round publishes.
struct RoundOutcome {
  /// Without its times.
  proto::RoundRecord record;
  /// Unused if the record has an error.
  proto::PublishedIndex index;
  std::vector<proto::PendingDeletes> deletes;
};

struct RoundRequest {
  Generation generation = 0;
  bool is_full = false;
  /// Stores the key of a SavedRound in pool/state. Without it the round is not resumable.
  std::function<Task<Status>(ContentKey)> save_round;
};

/// True if the round of `generation` cannot be, or is not scheduled to be, an incremental one.
bool is_full_round_due(const State& state, Generation generation, const CollectorTuning& tuning);

/// Computes a round from heads that were read after `state`. It writes only index objects that
/// nothing names yet. If is_unreadable_error() holds for the error, pass it to
/// make_damage_outcome().
Task<Result<RoundOutcome>> compute_round(Job& job, const State& state, const HeadSet& heads,
                                         RoundRequest request);

/// A round that frees nothing, and is followed by a full one.
RoundOutcome make_damage_outcome(const RoundRequest& request, const Error& damage);

/// Changes `state` to publish a round, unless it already has. `heads` is empty if a head was
/// unreadable. Fails with `conflict` if the generation has advanced.
Status publish_round(const RoundOutcome& outcome, const HeadSet& heads, State& state);

}  // namespace blobpool::gc
