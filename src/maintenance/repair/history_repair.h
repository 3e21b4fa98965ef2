#pragma once

#include "gc/index/index_store.h"
#include "gc/leader/shared_state.h"
#include "maintenance/member_client.h"
#include "refs/commit/transaction_builder.h"

namespace blobpool::gc {

/// Lets the followers of each diverged namespace converge to its head: see
/// replication/follow/divergence.h. Skips a namespace that is damaged, or has a damaged follower.
Task<Result<std::vector<RepairedNamespace>>> repair_histories(IndexStore& store,
                                                              SharedState& shared,
                                                              MemberClient& members,
                                                              bool is_dry_run);

Status build_reissue(const proto::ReissueRequest& request, TransactionBuilder& builder);

}  // namespace blobpool::gc
