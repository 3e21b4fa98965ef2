#pragma once

#include "member/services.h"

// A named snapshot is a set of hidden tables of ordinary refs, so it copies no bytes, and the log,
// checkpoints and the collector need no special case for it.

namespace blobpool {

Task<Result<CommitResult>> create_snapshot(Services& services, std::string name, std::string table,
                                           std::string idempotency_key);
Task<Result<CommitResult>> restore_snapshot(Services& services, std::string name,
                                            std::string idempotency_key);
Task<Result<CommitResult>> delete_snapshot(Services& services, std::string name,
                                           std::string idempotency_key);
Result<std::vector<SnapshotInfo>> list_snapshots(Services& services);

}  // namespace blobpool
