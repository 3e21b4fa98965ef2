#pragma once

#include "blobpool/maintenance.h"
#include "gc/leader/leader.h"

// What operators ask of the collector, on any member: see Maintenance. Requests reach the leader,
// and results return, through pool/state.

namespace blobpool::gc {

Task<Result<CollectionResult>> request_collection(SharedState& shared, Leader& leader,
                                                  CollectionOptions options);
/// Computes the next round from the heads as they are, and discards it.
Task<Result<CollectionResult>> preview_collection(SharedState& shared,
                                                  const CollectorTuning& tuning,
                                                  CollectionOptions options);

CollectorStatus get_cached_status(SharedState& shared, const Leader& leader);
Task<Result<CollectorStatus>> read_status(SharedState& shared, const Leader& leader);
Task<Status> change_settings(SharedState& shared, CollectorSettings settings);

}  // namespace blobpool::gc
