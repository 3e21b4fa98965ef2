#pragma once

#include <filesystem>

#include "fuse/mount.h"
#include "server/drain_gate.h"
#include "server/router.h"

namespace blobpool::clickhouse {
class AgentThread;
}

namespace blobpool::server {

struct Readiness;

/// `mount_directory` is absolute, or empty if there is no mount. `agent` is null if there is none,
/// and otherwise must outlive the router's requests.
void add_clickhouse_routes(Router& router, const std::filesystem::path& mount_directory,
                           const std::string& member_url, clickhouse::AgentThread* agent);
/// These involve the ClickHouse on `mount`. Both pointers may be null.
void add_promotion_routes(Router& router, fuse::Mount* mount, clickhouse::AgentThread* agent);
void add_snapshot_routes(Router& router, fuse::Mount* mount, clickhouse::AgentThread* agent);
void add_readiness_routes(Router& router, const DrainGate& gate, const Readiness& readiness);

/// Returns a clickhouse::MountSynchronizer, which is empty if `mount` is null.
std::function<Task<Status>()> make_mount_synchronizer(fuse::Mount* mount);

}  // namespace blobpool::server
