#pragma once

#include <set>

#include "gc/leader/shared_state.h"

namespace blobpool::gc {

/// The blobs that record_damaged_blobs() has recorded most recently.
std::set<BlobKey> get_damaged_blobs(const State& state);

/// Records in pool/state that these blobs exist with wrong content. If any was not recorded yet, it
/// returns once the members have polled it, and so no longer deduplicate onto them.
Task<Status> record_damaged_blobs(SharedState& shared, std::set<BlobKey> blobs);

}  // namespace blobpool::gc
