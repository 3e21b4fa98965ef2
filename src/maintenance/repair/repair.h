#pragma once

#include "gc/index/index_store.h"
#include "gc/leader/shared_state.h"
#include "maintenance/member_client.h"

namespace blobpool::gc {

/// See Maintenance. Every step can be interrupted and repeated. `store` writes to a temporary file.
Task<Result<RepairReport>> repair_pool(IndexStore& store, SharedState& shared,
                                       MemberClient& members, RepairOptions options);

}  // namespace blobpool::gc
