#pragma once

#include <set>

#include "blobpool/backup.h"
#include "gc/index/shard_io.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {

/// Copies the immutable objects that a listing of the target lacks. A key that the listing omits
/// is only copied again, as is a blob that `fsck` has found damaged in the target.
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
  Task<Status> copy_blobs(IndexStore& store, const IndexRun& blobs, const HeadSet& heads,
                          Generation generation);

  /// Call it once the run is published. The next run finds the keys that the store fails to delete.
  Task<Status> delete_obsolete_objects();

  [[nodiscard]] const BackupReport& get_report() const { return report_; }

 private:
  static constexpr std::uint64_t kMaxBufferedSize = 512 * kMiB;

  Task<Status> copy_blob(const BlobRecord& blob, const HeadSet& heads);
  Task<Status> copy_on_server(const BlobRecord& blob);
  Task<Result<Bytes>> download_blob(const BlobKey& key);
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
