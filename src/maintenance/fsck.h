#pragma once

#include "gc/index/index_store.h"
#include "gc/leader/shared_state.h"

namespace blobpool::gc {

/// See Maintenance.
Task<Result<CheckReport>> check_pool(IndexStore& store, SharedState& shared, bool is_deep);

/// Reads the whole published index, and adds its damage to `problems`.
Task<Status> check_index(IndexStore& store, SharedState& shared, std::vector<Problem>& problems);

}  // namespace blobpool::gc
