#pragma once

#include "maintenance/member_client.h"

namespace blobpool::gc {

/// Writes back the unreadable node packs that a running member has cached, and returns their keys.
Task<Result<std::vector<std::string>>> restore_node_packs(Job& job, MemberClient& members,
                                                          const HeadSet& heads, bool is_dry_run);

}  // namespace blobpool::gc
