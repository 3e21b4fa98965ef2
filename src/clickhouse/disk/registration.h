#pragma once

#include "clickhouse/disk/statements/running_statement.h"
#include "filesystem/policy/policy_registration.h"

namespace blobpool::clickhouse {

/// Makes kClickHouseDisk a directory of the mount. Without `run_query`, it refuses every write.
/// `is_read_only` is that of MemberOptions.
filesystem::PolicyRegistration make_policy_registration(QueryRunner run_query,
                                                        bool is_read_only = false);

}  // namespace blobpool::clickhouse
