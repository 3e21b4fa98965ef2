#pragma once

#include "gc/job.h"

namespace blobpool::gc {

/// See Maintenance. Fails with `corrupt` if a namespace is unreadable.
Task<Result<PoolUsage>> measure_usage(Job& job);

}  // namespace blobpool::gc
