#pragma once

#include <memory>

#include "base/io_threads.h"
#include "blobpool/options.h"
#include "store/object_store.h"

namespace blobpool {

/// A pool's prefix in an S3 bucket. Thread-safe: a call may be awaited on any executor, and its
/// I/O runs on `threads`. Times are on the clock of get_boot_time().
class S3Store : public ObjectStore {
 public:
  /// Validates `options` without any request. `threads` must outlive the store.
  static Result<std::unique_ptr<S3Store>> create(IoThreads& threads, const StoreOptions& options);

  /// The canonical s3://BUCKET/PREFIX.
  [[nodiscard]] virtual std::string get_location() const = 0;

  /// Refuses a bucket with a lifecycle rule that would expire or archive the pool's objects, or
  /// with a default Object Lock retention. Returns warnings for the operator, such as the cost of
  /// versioning.
  virtual Task<Result<std::vector<std::string>>> check_bucket_settings(TimePoint deadline) = 0;

  /// Fails every pending and future call at once.
  virtual void close() = 0;
};

}  // namespace blobpool
