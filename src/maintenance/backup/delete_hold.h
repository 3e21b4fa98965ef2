#pragma once

#include "gc/job.h"
#include "gc/leader/shared_state.h"

namespace blobpool::gc {

/// Runs `work` while the collector postpones the deletes of all rounds after the one that `state`
/// publishes. So that index, and all that a head names from now on, stay readable. The hold
/// expires if it cannot be renewed; an object that `work` then misses is a transient error.
Task<Status> hold_deletes(Job& job, std::function<Task<Status>(const State& state)> work);

}  // namespace blobpool::gc
