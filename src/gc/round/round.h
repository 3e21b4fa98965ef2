#pragma once

#include <optional>
#include <vector>

#include "gc/index/index_builder.h"
#include "gc/leader/shared_state.h"

namespace blobpool::gc {

/// What a round publishes.
struct RoundOutcome {
  /// Without its times.
  proto::RoundRecord record;
  /// Absent if the round has failed.
  std::optional<proto::PublishedIndex> index;
  std::vector<proto::PendingDeletes> deletes;
};

struct RoundRequest {
  Generation generation = 0;
  bool is_full = false;
  /// Without it the round is a dry run, which writes nothing to the bucket.
  RoundSaver save_round;
};

/// True if the round of `generation` cannot be, or is not scheduled to be, an incremental one.
bool is_full_round_due(const State& state, Generation generation, const CollectorTuning& tuning);

/// Computes a round from heads that were read after `state`. It writes only index objects that
/// nothing names yet. If is_unreadable_error() holds for the error, pass it to
/// make_failure_outcome().
Task<Result<RoundOutcome>> compute_round(Job& job, const State& state, const HeadSet& heads,
                                         RoundRequest request);

/// A round that frees nothing, and is followed by a full one.
RoundOutcome make_failure_outcome(const RoundRequest& request, const Error& error);

}  // namespace blobpool::gc
