#pragma once

#include "gc/job.h"
#include "gc/leader/shared_state.h"
#include "gc/round/delete_rate.h"

namespace blobpool::gc {

enum class DeleteOutcome : std::uint8_t {
  deleted,
  /// The store refuses some blobs, as under an object lock. The list is tried again in the next
  /// generation, until a full round replaces it.
  refused,
  /// The list is damaged, and is discarded. A full round finds its keys again.
  unreadable,
};

/// Returns the list to execute next, or nullptr if none is due.
const proto::PendingDeletes* find_due_deletes(const State& state);

/// Deletes every key of a list, within `rate` and the pool's rate limit, and then the list.
Task<Result<DeleteOutcome>> execute_deletes(Job& job, SharedState& shared, DeleteRate& rate,
                                            proto::PendingDeletes deletes);

/// Applies the outcome to `state`, unless that has been done.
void finish_deletes(const proto::PendingDeletes& deletes, DeleteOutcome outcome, State& state);

}  // namespace blobpool::gc
