#pragma once

#include "simulation/simulated_cluster.h"

namespace blobpool::simulation {

/// Runs `member drop` on `server`, which with `is_new_writer` takes the member's tables over. Await
/// it on the cluster's runtime. Fails transiently if the server dies meanwhile.
Task<Status> drop_member_on(SimulatedCluster& cluster, Server& server, std::string name,
                            bool is_new_writer);

}  // namespace blobpool::simulation
