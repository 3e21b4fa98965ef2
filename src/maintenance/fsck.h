#pragma once

#include "gc/job.h"
#include "gc/leader/shared_state.h"

namespace blobpool::gc {

/// See Maintenance.
Task<Result<CheckReport>> check_pool(Job& job, SharedState& shared, bool is_deep);

}  // namespace blobpool::gc
