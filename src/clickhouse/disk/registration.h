#pragma once

#include "clickhouse/disk/statements/running_statement.h"
#include "filesystem/policy/policy_registration.h"

namespace blobpool::clickhouse {

struct DiskOptions {
  /// That of MemberOptions.
  bool is_read_only = false;
  /// Commits a deduplicated insert's part before the parts lock, and its record after the reply. A
  /// table then takes as many inserts as without deduplication, instead of one for each commit. It
  /// is off, because after the loss of the mount's state, a retry can then insert its rows again.
  /// Turn it on if that is acceptable, and inserts cannot be batched. See
  /// journal/deduplicated-inserts.md.
  bool defers_deduplication = false;
};

/// Makes kClickHouseDisk a directory of the mount. Without `run_query`, it refuses every write.
filesystem::PolicyRegistration make_policy_registration(QueryRunner run_query,
                                                        DiskOptions options = {});

}  // namespace blobpool::clickhouse
