#pragma once

#include "simulation/simulated_cluster.h"

namespace blobpool::simulation {

/// Watches a pool that is under load and has had no fault for a while. Checks that no lease changes
/// its holder, that no connected follower resynchronizes, and that the rounds, transactions and
/// metadata requests are bounded by the time and the clients' writes.
Task<> check_bounded_work(SimulatedCluster& cluster);

}  // namespace blobpool::simulation
