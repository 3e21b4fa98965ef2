#pragma once

#include "format/backup.pb.h"
#include "gc/index/index_store.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {

/// Returns nullptr if the published run has no such namespace.
const proto::BackupMember* find_backup_member(const proto::BackupState& backup, NamespaceId id);

/// Fails with `conflict` if a member of `heads` is running, or if refs were changed, a member was
/// dropped or promoted, or an erasure was requested after the run of `backup`. Mounts, replication
/// and repacking are no such changes.
Task<Status> check_backup_unused(Pool& pool, const PoolState& state,
                                 const proto::BackupState& backup, const HeadSet& heads);

/// True if the pool is a backup that a run may still update once its members have stopped. An
/// update can name a dead key again, so a delayed DELETE would remove a live object.
Task<Result<bool>> is_updatable_backup(Job& job, const PoolState& state, const HeadSet& heads);

/// The blobs that runs may have stored in a backup, including any that a listing omits.
struct BackupInventory {
  std::vector<IndexRun> blob_tables;
  /// The index objects that hold them.
  std::vector<ContentKey> object_keys;
};

/// Omits a table whose root is damaged.
Task<Result<BackupInventory>> read_backup_inventory(IndexStore& store, const PoolState& state);

}  // namespace blobpool::gc
