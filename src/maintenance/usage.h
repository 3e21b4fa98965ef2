#pragma once

#include "gc/index/index_store.h"

namespace blobpool::gc {

/// See Maintenance. Fails with `corrupt` if a namespace is unreadable.
Task<Result<PoolUsage>> measure_usage(IndexStore& store);

}  // namespace blobpool::gc
