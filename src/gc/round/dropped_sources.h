#pragma once

#include "gc/leader/shared_state.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {

/// True if `member` is dropped, and the round of `generation` keeps its refs for one of
/// `followers`.
bool is_retained_source(const MemberHead& member, const HeadSet& followers, Generation generation);

/// Keeps the refs of each dropped member whose log a follower has not durably applied: that
/// follower may have shown the rest, and recovers it from there after a crash.
///
/// Moves such a head to `generation` in the bucket, which renews the follower's evidence, and marks
/// it as fenced in `heads`, so that the round counts its refs.
///
/// Also moves the head of a member whose refs this round releases. Otherwise a replaced leader of
/// the round could move it later, to an evidence that is newer than the last use in the index.
Task<Status> retain_dropped_sources(Job& job, HeadSet& heads, const State& state);

}  // namespace blobpool::gc
