#pragma once

#include "simulation/simulated_cluster.h"

namespace blobpool::simulation {

/// Promotes `server` for all tables of `old_writer`. If a retained replica refuses that, relinks
/// the part, as the error advises, so that a later call gets further. Await it on the server's
/// runtime.
Task<Status> promote_with_relink(SimulatedCluster& cluster, Server& server, std::string old_writer);

/// If `refusal` of a `member drop` names retained replicas of a table whose claim their writer has
/// released, so that no promotion moves it, lets their holder follow it, as the error suggests.
void follow_released_table(SimulatedCluster& cluster, const Error& refusal);

/// Runs `member drop` on `server`, which with `is_new_writer` takes the member's tables over. Await
/// it on the cluster's runtime. Fails transiently if the server dies meanwhile.
Task<Status> drop_member_on(SimulatedCluster& cluster, Server& server, std::string name,
                            bool is_new_writer);

}  // namespace blobpool::simulation
