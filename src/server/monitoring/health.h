#pragma once

#include <functional>

#include "api/status_documents.h"
#include "blobpool/maintenance.h"
#include "blobpool/problem.h"

// Decides whether a member and a pool are healthy, for the status page and `blobpool status`.

namespace blobpool::server {

/// A follower without a peer connection polls the bucket at least every 2 s, and commits its
/// relinks within 2 s.
inline constexpr double kMaxHealthyLagSeconds = 5;

inline constexpr Duration kPeerStatusTimeout = std::chrono::seconds(2);

/// Returns why the member of `status` lacks changes of `source`.
std::string describe_lag_cause(const api::StatusDocument& status,
                               const api::SourceDocument& source);

/// The one list that the CLI, the page, peers and the metrics show.
std::vector<api::ProblemDocument> find_member_problems(
    const api::StatusDocument& status, const std::vector<HealthProblem>& host_problems);

/// Reads the members' heads and the collector's state. The result is not assessed yet.
Task<Result<api::HealthDocument>> read_pool_health(Maintenance& maintenance);

using StatusFetcher = std::function<Task<Result<api::StatusDocument>>(const api::MemberDocument&)>;

/// Asks each member that has not stopped cleanly for its status, unless `health` has it. One that
/// answers is not dead, even without its lease.
Task<> add_member_statuses(api::HealthDocument& health, StatusFetcher fetch_status);

/// Sets `problems`, `is_healthy`, and each member's `condition` and `severity`. `own_status` is
/// that of the process that was asked, if any.
void assess_health(api::HealthDocument& health,
                   const std::optional<api::StatusDocument>& own_status);

/// Leaves out the absent fields.
json::object encode_health(const api::HealthDocument& health);

}  // namespace blobpool::server
