#pragma once

#include "gc/job.h"
#include "gc/shared_state.h"

namespace blobpool::gc {

/// Deletes every key of a list, at the pool's rate limit, and then the list. If is_damage() holds
/// for the error, the list is unreadable, and no key of it has been deleted by this call.
Task<Status> execute_deletes(Job& job, SharedState& shared, proto::PendingDeletes deletes);

/// Removes a list from `state` and counts it as deleted, unless that has been done. The keys of a
/// list that was not executed are found again by a full round.
void finish_deletes(const proto::PendingDeletes& deletes, bool was_executed, State& state);

}  // namespace blobpool::gc
