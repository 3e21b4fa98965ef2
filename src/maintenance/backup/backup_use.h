#pragma once

#include "format/backup.pb.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {

/// Returns nullptr if the published run has no such namespace.
const proto::BackupMember* find_backup_member(const proto::BackupState& backup, NamespaceId id);

/// Fails with `conflict` if a member of `heads` is running, or if refs were changed or a member was
/// dropped after the run of `backup`. Mounts, replication and repacking are no such changes.
Task<Status> check_backup_unused(Pool& pool, const PoolState& state,
                                 const proto::BackupState& backup, const HeadSet& heads);

}  // namespace blobpool::gc
