#pragma once

#include <map>

#include "blobpool/member.h"
#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {

struct RestoreRequest {
  std::string snapshot;
  std::string idempotency_key;
  RestoreOptions options;
};

/// The ClickHouse tables that a restore changes.
struct RestorePlan {
  /// Excludes every other ClickHouse table, because that one is not detached.
  RestoreRequest request;
  /// By pool table.
  std::map<std::string, TableName> tables;
  /// Those of `tables` that exist. ClickHouse must not use them during the restore.
  std::vector<std::string> existing_tables;
};

/// Returns the definition of a pool table, in `snapshot` unless that is empty, or nullopt unless
/// ClickHouse has written the table.
Task<Result<std::optional<PartInfo>>> find_definition(Member& member, std::string table,
                                                      std::string snapshot);

/// Fails as the restore would.
Task<Result<RestorePlan>> plan_restore(Member& member, RestoreRequest request);

}  // namespace blobpool::clickhouse
