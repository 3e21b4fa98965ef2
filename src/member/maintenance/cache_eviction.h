#pragma once

#include "member/maintenance/standby_eviction.h"

namespace blobpool {

/// Evicts the bytes of dropped parts from the member's caches: once per erasure delay, and on
/// request. A request also covers the member's standbys.
class CacheEviction {
 public:
  explicit CacheEviction(const MaintenanceContext& context);

  StandbyEviction& get_standbys() { return standbys_; }

 private:
  StandbyEviction standbys_;
};

}  // namespace blobpool
