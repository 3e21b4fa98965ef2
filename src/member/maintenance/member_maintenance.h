#pragma once

#include "member/maintenance/cache_eviction.h"
#include "member/maintenance/repacker.h"
#include "member/maintenance/repair_service.h"

namespace blobpool {

/// Runs a member's share of the maintenance: repacking, cache eviction and repair.
class MemberMaintenance {
 public:
  explicit MemberMaintenance(MaintenanceContext context) : context_(std::move(context)) {
    start_repair_service(context_, cache_eviction_.get_standbys());
  }

 private:
  MaintenanceContext context_;
  Repacker repacker_{context_};
  CacheEviction cache_eviction_{context_};
};

}  // namespace blobpool
