#pragma once

#include "member/maintenance/standby_eviction.h"

namespace blobpool {

/// Offers the member's memory and caches to Maintenance::repair_pool(), and applies its changes.
void start_repair_service(const MaintenanceContext& context, StandbyEviction& standbys);

}  // namespace blobpool
