#pragma once

#include "gc/index/index_store.h"
#include "gc/leader/shared_state.h"

namespace blobpool::gc {

/// See Maintenance.
Task<Result<CheckReport>> check_pool(IndexStore& store, SharedState& shared, bool is_deep);

}  // namespace blobpool::gc
