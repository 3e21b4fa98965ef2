#pragma once

#include "blobpool/maintenance.h"
#include "gc/tuning.h"
#include "maintenance/member_client.h"
#include "pool/pool.h"

namespace blobpool::gc {

/// The implementation of Maintenance::drop_members(). The README describes its steps.
Task<Result<DroppedMember>> drop_members(Pool& pool, const CollectorTuning& tuning,
                                         MemberClient& members, MemberDropOptions options);

}  // namespace blobpool::gc
