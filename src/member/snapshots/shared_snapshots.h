#pragma once

#include "member/request_services.h"

// A large snapshot names the runs of its tables, and is attached and detached as a whole. Each
// function returns nullopt if there are too few refs for that.

namespace blobpool {

using SnapshotOutcome = Result<std::optional<CommitOutcome>>;

/// A transaction puts only one ref under a name, so a snapshot that keeps a conflicted part is
/// attached whatever its size.
enum class ConflictPolicy : std::uint8_t { fail, keep_all_contents };

/// Copies `table`, or all tables if it is empty, to hidden tables that start with `prefix`.
Task<SnapshotOutcome> attach_snapshot(const CatalogServices& services, std::string prefix,
                                      std::string table, QueuedRequest precondition,
                                      ConflictPolicy conflict_policy);

/// Drops the hidden tables that start with `prefix`.
Task<SnapshotOutcome> detach_snapshot(const CatalogServices& services, std::string prefix,
                                      std::optional<IdempotencyRecord> idempotency);

}  // namespace blobpool
