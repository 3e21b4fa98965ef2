#pragma once

#include <set>

#include "gc/index/shard_io.h"
#include "gc/round/backup_use.h"

namespace blobpool::gc {

/// Replaces the BackupInventory of a backup, in one run.
class InventoryUpdate {
 public:
  /// `generation` is the source's.
  InventoryUpdate(Job& target, Generation generation)
      : store_(target, generation), generation_(generation) {}

  Task<Status> read_previous_inventory(const PoolState& state);
  /// Records the blobs of `range`, which follows that of the previous call. `other_keys` are listed
  /// blobs that `needed` lacks. Returns the obsolete blobs among those and the previous inventory.
  Task<Result<std::vector<BlobRecord>>> add_range(KeyRange range,
                                                  std::span<const BlobRecord> needed,
                                                  std::set<BlobKey> other_keys);
  /// Returns the value of BackupState.inventory_roots.
  Task<Result<std::vector<ContentKey>>> write_roots();
  /// The index objects that nothing needs once the obsolete blobs are deleted.
  [[nodiscard]] std::vector<std::string> list_obsolete_objects() const;

 private:
  Task<Result<ContentKey>> write_root(const IndexRoot& root);

  IndexStore store_;
  Generation generation_;
  BackupInventory previous_;
  IndexRoot retained_;
  IndexRoot obsolete_;
  std::vector<ContentKey> root_keys_;
};

}  // namespace blobpool::gc
