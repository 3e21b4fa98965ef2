#pragma once

#include <string>
#include <vector>

#include "blobpool/maintenance.h"
#include "gc/tuning.h"
#include "maintenance/member_client.h"
#include "pool/pool.h"

// See Maintenance.

namespace blobpool::gc {

Task<Result<std::vector<MemberInfo>>> list_members(Pool& pool);
Task<Result<DroppedMember>> drop_member(Pool& pool, const CollectorTuning& tuning,
                                        MemberClient& members, std::string name, bool is_dry_run);

}  // namespace blobpool::gc
