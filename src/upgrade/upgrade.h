#pragma once

#include "blobpool/options.h"
#include "pool/pool.h"

namespace blobpool::upgrade {

/// Converts a pool of format version 1 or 2, and does nothing on a current one. Fails with a
/// transient error, and without effect, while a member of an earlier release renews its lease.
///
/// Several processes may call it at once. After an error, open the pool again and repeat the call.
Task<Status> upgrade_pool(Pool& pool, TableIdParser parse_table_id);

}  // namespace blobpool::upgrade
