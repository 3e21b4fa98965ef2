#pragma once

#include <cstdint>

#include "blobpool/result.h"
#include "blobpool/task.h"

namespace blobpool {

struct CollectionOptions {
  bool is_full = false;
  bool is_dry_run = false;
};

struct CollectionResult {
  std::uint64_t generation = 0;
  std::uint64_t deleted_blob_count = 0;
  std::uint64_t deleted_bytes = 0;
};

/// Operations on the whole pool. Thread-safe: every Task may be awaited on any executor.
class Maintenance {
 public:
  virtual ~Maintenance() = default;

  /// Waits for the next generation, and runs its round and its deletes.
  virtual Task<Result<CollectionResult>> collect_garbage(CollectionOptions options) = 0;
};

}  // namespace blobpool
