#pragma once

#include "base/concurrency.h"
#include "base/lru_cache.h"
#include "blobs/blob_store.h"

namespace blobpool {

/// Loads those files of a fresh replica into the cache that were recently read in other parts of
/// its table, so that an insert or a merge does not make a reader cold. Use it from the runtime's
/// executor.
class ColumnWarmer {
 public:
  ColumnWarmer(Runtime& runtime, BlobStore& blobs);

  void record_read(const std::string& table, const std::string& path);
  /// Returns once the files are cached, or after a short timeout, from which the loads continue.
  Task<> warm_part(const std::string& table, std::shared_ptr<const Manifest> manifest);

 private:
  Task<Status> load_file(std::shared_ptr<const Manifest> manifest, std::size_t file_index);

  Runtime& runtime_;
  BlobStore& blobs_;
  /// By table and path.
  LruCache<std::pair<std::string, std::string>, TimePoint> read_times_;
  /// When the files that were admitted so far would be complete at the maximum rate.
  TimePoint completion_time_ = TimePoint::min();
};

}  // namespace blobpool
