#pragma once

#include "filesystem/policy/policy_registration.h"

namespace blobpool::clickhouse {

/// Makes kClickHouseDisk a directory of the mount.
filesystem::PolicyRegistration make_policy_registration();

}  // namespace blobpool::clickhouse
