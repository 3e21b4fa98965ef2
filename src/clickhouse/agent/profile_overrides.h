#pragma once

#include "blobpool/member.h"
#include "clickhouse/agent/connection.h"

namespace blobpool::clickhouse {

/// Reports a user, role or profile that overrides a setting which the generated configuration makes
/// read-only. ClickHouse applies no constraint to `users.xml`. Fails only with a transient error.
Task<Result<std::optional<HealthProblem>>> fetch_profile_problem(Connection& connection);

}  // namespace blobpool::clickhouse
