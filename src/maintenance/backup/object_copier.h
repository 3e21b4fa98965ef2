#pragma once

#include <set>

#include "blobpool/backup.h"
#include "maintenance/backup/blob_extents.h"
#include "maintenance/backup/inventory_update.h"

namespace blobpool::gc {

/// Copies the immutable objects that a listing of the target lacks. A key that the listing omits
/// is only copied again, as is a blob that `fsck` has found damaged in the target, and a log object
/// that fails its verification there. An object is verified before it is written, so damage in the
/// source never reaches the target.
class ObjectCopier {
 public:
  /// See BackupTarget for `copy_source_prefix`.
  ObjectCopier(Job& source, Job& target, std::string copy_source_prefix,
               std::set<BlobKey> damaged_blobs)
      : source_(source),
        target_(target),
        copy_source_prefix_(std::move(copy_source_prefix)),
        damaged_blobs_(std::move(damaged_blobs)) {}

  /// Both record the target's other objects as obsolete, unless their keys are in the window of
  /// `generation`: a later run may need those.
  Task<Status> copy_log_objects(std::set<std::string> keys, Generation generation);
  Task<Result<IndexRun>> list_missing_blobs(IndexStore& store, const IndexRun& blobs,
                                            InventoryUpdate& inventory);

  Task<Status> copy_blobs(IndexStore& store, const IndexRoot& index, const HeadSet& heads,
                          IndexRun missing);

  /// Call it once the run is published. After an error, the next run finds the remaining keys.
  Task<Status> delete_obsolete_objects();
  Task<Status> delete_objects(std::vector<std::string> object_keys);

  [[nodiscard]] const BackupReport& get_report() const { return report_; }

 private:
  static constexpr std::uint64_t kMaxBufferedSize = 512 * kMiB;

  /// Returns those of `missing` that need the extents of more manifests.
  Task<Result<IndexRun>> copy_verifiable_blobs(IndexStore& store, const IndexRun& missing,
                                               Sorter<BlobExtent>& extents, const HeadSet& heads);
  Task<Status> copy_blob(BlobExtents expected, const HeadSet& heads);
  /// Returns false unless the store has confirmed the blob's checksum, and copied it.
  Task<bool> copy_on_server(BlobExtents expected);
  Task<Result<Bytes>> download_blob(BlobExtents expected);
  Task<Status> upload_object(PutRequest request);

  Job& source_;
  Job& target_;
  Runtime& runtime_ = source_.get_runtime();
  std::string copy_source_prefix_;
  std::set<BlobKey> damaged_blobs_;
  Semaphore buffered_bytes_{runtime_, kMaxBufferedSize};
  std::vector<std::string> obsolete_keys_;
  BackupReport report_;
};

}  // namespace blobpool::gc
