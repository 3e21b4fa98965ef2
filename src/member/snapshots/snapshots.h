#pragma once

#include "member/request_services.h"

// A named snapshot is a set of hidden tables of ordinary refs, so it copies no bytes, and the log,
// checkpoints and the collector need no special case for it.

namespace blobpool {

Task<Result<CommitResult>> create_snapshot(const CatalogServices& services, std::string name,
                                           std::string table, std::string idempotency_key);
/// Accepts a reserved name, and keeps every content of a conflicted part.
Task<Result<CommitResult>> create_scheduled_snapshot(const CatalogServices& services,
                                                     std::string name);
Task<Result<CommitResult>> delete_snapshot(const CatalogServices& services, std::string name,
                                           std::string idempotency_key);
Result<std::vector<SnapshotInfo>> list_snapshots(const CatalogServices& services);

}  // namespace blobpool
