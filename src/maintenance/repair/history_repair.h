#pragma once

#include "maintenance/member_client.h"
#include "refs/commit/transaction_builder.h"

namespace blobpool::gc {

/// Lets the followers of each diverged namespace converge to its head: see
/// replication/follow/divergence.h. Skips a namespace that is damaged, or has a damaged follower.
Task<Result<std::vector<RepairedNamespace>>> repair_histories(Job& job, MemberClient& members,
                                                              bool is_dry_run);

void build_reissue(const proto::ReissueRequest& request, TransactionBuilder& builder);

}  // namespace blobpool::gc
