#pragma once

#include "gc/round/head_set.h"

// A backup is a pool whose state has a BackupState. A run is published by one write of that state,
// which carries its catalog and all its heads. Whoever opens the pool next installs those that are
// not yet in place, so nobody sees the objects of two runs together.

namespace blobpool::gc {

/// Opens the backup of `source` in `store`, and creates an empty one if there is no pool.
Task<Result<std::unique_ptr<Pool>>> open_backup(Pool& source, ObjectStore& store,
                                                std::string location);

/// Keeps every earlier run from being published, and returns the state that it has written.
Task<Result<PoolState>> start_backup_run(Job& target);

/// Sets the inventory, and returns the new state. Fails with `conflict` if the backup's state is no
/// longer `started`.
Task<Result<PoolState>> set_inventory_roots(Job& target, PoolState started,
                                            std::vector<ContentKey> roots);

/// Removes the obsolete blobs from the inventory, unless another run has started since `started`.
Task<Status> remove_obsolete_inventory(Job& target, const PoolState& started);

/// Makes the backup equal to `source_state`, `catalog` and `heads`, whose objects it must already
/// have. Fails with `conflict` if its state is no longer `started`.
Task<Status> publish_backup_run(Job& target, const PoolState& started, PoolState source_state,
                                const Catalog& catalog, HeadSet heads);

/// Completes a published run. Does nothing unless the pool is a backup, and fails with `not_found`
/// if no run has been published.
Task<Status> install_backup_heads(Pool& pool, RequestOptions options);

}  // namespace blobpool::gc
