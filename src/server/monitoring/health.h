#pragma once

#include <functional>

#include "api/status_documents.h"
#include "blobpool/maintenance.h"

// Decides whether a member and a pool are healthy, for the status page and `blobpool status`.

namespace blobpool::server {

std::vector<api::ProblemDocument> find_member_problems(const api::StatusDocument& status);

/// Reads the members' heads and the collector's state. The result is not assessed yet.
Task<Result<api::HealthDocument>> read_pool_health(Maintenance& maintenance);

using StatusFetcher = std::function<Task<Result<api::StatusDocument>>(const api::MemberDocument&)>;

/// Asks each member that holds its lease for its status, unless `health` has it.
Task<> add_member_statuses(api::HealthDocument& health, StatusFetcher fetch_status);

/// Sets `problems` and `is_healthy`. `own_status` is that of the process that was asked, if any.
void assess_health(api::HealthDocument& health,
                   const std::optional<api::StatusDocument>& own_status);

/// Leaves out the absent fields.
json::object encode_health(const api::HealthDocument& health);

}  // namespace blobpool::server
