#pragma once

#include "blobpool/maintenance.h"

namespace blobpool {

struct BackupReport {
  std::uint64_t member_count = 0;
  /// The blobs that the backup has.
  std::uint64_t blob_count = 0;
  std::uint64_t blob_bytes = 0;
  /// Those that this run has copied.
  std::uint64_t copied_blob_count = 0;
  std::uint64_t copied_bytes = 0;
  /// Those of the copied bytes that passed through this process, instead of a server-side copy.
  std::uint64_t downloaded_bytes = 0;
  /// Objects that only earlier runs needed.
  std::uint64_t deleted_object_count = 0;
};

/// Makes or updates a consistent copy of a pool, beside its writers and its collector. The copy has
/// every transaction that was acknowledged before the call. Blocks until it is complete. After an
/// error the previous copy is whole, and the next call continues.
///
/// Errors: `conflict` if `target` holds another pool, or a copy on which members run or have
/// written; `corrupt` if the pool is damaged.
Result<BackupReport> back_up_pool(const StoreOptions& source, const StoreOptions& target,
                                  const ProgressObserver& observe_progress = {});

}  // namespace blobpool
