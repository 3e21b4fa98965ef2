#pragma once

#include "member/maintenance/maintenance_context.h"

namespace blobpool {

/// Evicts the bytes of dropped parts from the member's caches: once per erasure delay, and on
/// request.
void start_cache_eviction(const MaintenanceContext& context);

}  // namespace blobpool
