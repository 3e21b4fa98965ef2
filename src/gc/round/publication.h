#pragma once

#include "gc/round/round.h"

namespace blobpool::gc {

/// Changes `state` to publish a round, unless it already has. `heads` is empty if the barrier
/// has failed. Fails with `conflict` if the generation has advanced.
Status publish_round(const RoundOutcome& outcome, const HeadSet& heads, State& state);

}  // namespace blobpool::gc
