#pragma once

#include "blobpool/member.h"
#include "clickhouse/agent/agent_thread.h"
#include "fuse/mount.h"

namespace blobpool::server {

/// The checks by which a load balancer or the SQL endpoint selects a member. No message names a
/// table. Thread-safe.
struct Readiness {
  /// Whether the member is live, and its directory is mounted.
  [[nodiscard]] Task<Status> check_serving() const;
  [[nodiscard]] Task<Status> check_readable(clickhouse::ReadCheck check) const;
  /// Returns once the member and its ClickHouse show every statement that any server acknowledged
  /// before the call. `timeout` applies to each of the two.
  [[nodiscard]] Task<Status> wait_until_consistent(Duration timeout) const;
  /// Whether ClickHouse has `table` as writable. Fails with `not_found` if it is detached.
  [[nodiscard]] Task<Status> check_loaded(std::string table) const;

  Member& member;
  /// Both may be null.
  fuse::Mount* mount;
  clickhouse::AgentThread* agent;
};

}  // namespace blobpool::server
