#pragma once

#include <memory>

#include "base/runtime.h"
#include "blobpool/statistics.h"
#include "store/object_store.h"

namespace blobpool {

/// The one path from a member to the store: priorities, an adaptive rate and concurrency limit,
/// per-attempt timeouts, hedging, and the only retry layer. Use it from the runtime's executor.
///
/// - Reads, lists, deletes and unconditional PUTs are retried until they succeed, fail
///   permanently, exhaust the retry budget or reach their deadline. An unconditional PUT writes
///   immutable content, so it is safe to hedge, and its failure is `storage_unavailable`.
/// - A conditional PUT is sent once, and its error is passed on unchanged: its caller settles the
///   outcome. So is every request of class `renewal`, which also bypasses all queues and limits.
/// - A full queue refuses at once with `overloaded`.
/// - No transient error is remembered: the limits recover within a second of the store.
class RequestScheduler : public ObjectStore {
 public:
  /// `store` must outlive the runtime's tasks.
  static std::unique_ptr<RequestScheduler> create(Runtime& runtime, ObjectStore& store);

  [[nodiscard]] virtual StoreStatistics get_statistics() const = 0;
};

}  // namespace blobpool
