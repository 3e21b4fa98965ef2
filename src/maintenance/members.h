#pragma once

#include <vector>

#include "blobpool/maintenance.h"
#include "pool/pool.h"

// See Maintenance.

namespace blobpool::gc {

Task<Result<std::vector<MemberInfo>>> list_members(Pool& pool);

}  // namespace blobpool::gc
