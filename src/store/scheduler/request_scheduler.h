#pragma once

#include <memory>

#include "base/runtime.h"
#include "blobpool/statistics.h"
#include "store/scheduler/scheduler_tuning.h"

namespace blobpool {

/// The one path from a member to the store: priorities, an adaptive rate and concurrency limit,
/// per-attempt timeouts, hedging, and retries. Use it from the runtime's executor.
///
/// - Reads, lists, deletes and unconditional PUTs are retried, within the retry budget, until they
///   succeed, fail permanently or reach their deadline (60 s if they have none). An unconditional
///   PUT writes immutable content, so it is safe to hedge. A call that reaches its deadline fails
///   with `storage_unavailable`.
/// - A conditional PUT is sent once, ahead of its class's queue, and its error is passed on
///   unchanged: its caller settles the outcome. So is every request of class `renewal`, which also
///   bypasses all limits. If a stall of the store loses such a request, the call fails as soon as
///   the stall ends, so its deadline can be generous.
/// - A batch delete is split while the store throttles. Keys that it did not reach are failed keys.
///   Its reply `is_throttled` if the store throttled any request during the call.
/// - A full queue refuses at once with `overloaded`.
/// - No transient error is remembered: the limits recover within about a second of the store.
class RequestScheduler : public ObjectStore {
 public:
  /// `store` must outlive the runtime's tasks.
  static std::unique_ptr<RequestScheduler> create(Runtime& runtime, ObjectStore& store,
                                                  const SchedulerTuning& tuning = {});

  [[nodiscard]] virtual StoreStatistics get_statistics() const = 0;
};

}  // namespace blobpool
