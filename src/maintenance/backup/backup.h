#pragma once

#include "blobpool/backup.h"
#include "gc/job.h"

namespace blobpool::gc {

struct BackupTarget {
  /// A RequestScheduler.
  ObjectStore& store;
  std::string location;
  /// The source's "BUCKET/PREFIX/" if the target's store may be able to copy from it.
  std::string copy_source_prefix;
};

/// See blobpool::back_up_pool().
Task<Result<BackupReport>> back_up_pool(Pool& pool, const CollectorTuning& tuning,
                                        BackupTarget target, ProgressObserver observe_progress);

}  // namespace blobpool::gc
