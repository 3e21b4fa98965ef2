#pragma once

#include <map>

#include "blobpool/member.h"
#include "clickhouse/promotion/stored_definitions.h"
#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {

struct RestoreRequest {
  std::string snapshot;
  std::string idempotency_key;
  RestoreOptions options;
};

/// The ClickHouse tables that a restore changes.
struct RestorePlan {
  /// Refuses to change any other ClickHouse table, because that one is not detached.
  RestoreRequest request;
  /// By pool table.
  std::map<std::string, TableName> tables;
  /// Those of `tables` that exist. ClickHouse must not use them during the restore.
  std::vector<std::string> existing_tables;
  /// Publishes the inserts that the snapshot has under staging names. If the mount's recovery did
  /// that, followers would lack their rows until its commit.
  PartRenames renames;
};

/// Excludes the tables that are not wholly in the pool, now or in the snapshot, and returns them.
/// Fails with `conflict` if `request` names one.
Task<Result<LocalTables>> exclude_local_tables(Member& member, RestoreRequest& request);

/// Fails with `conflict` if `plan` restores into a local database, or a materialized view that has
/// been renamed or lacks its inner table.
Task<Status> check_restore_plan(Member& member, const RestorePlan& plan);

/// Fails as the restore would.
Task<Result<RestorePlan>> plan_restore(Member& member, RestoreRequest request);

}  // namespace blobpool::clickhouse
