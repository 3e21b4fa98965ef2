#pragma once

#include "simulation/model/pool_history.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// Judges head writes by the true time at which they land, which no member knows.
class LeaseChecker {
 public:
  LeaseChecker(const EventLoop& loop, Recorder& recorder, PoolHistory& history)
      : loop_(loop), recorder_(recorder), history_(history) {}

  /// True if `writer` has no lease on the namespace now.
  [[nodiscard]] bool is_late(const NamespaceHistory& history, const ProcessHistory& writer) const {
    // A holder whose clock has stood still learns of its lapse only from the store's Date.
    const Duration clock_error =
        std::min<Duration>(writer.clock_standstill, 2s + history_.store_clock_skew);
    return history.holder != &writer || loop_.get_wall_time() >= writer.lease_end + clock_error;
  }
  /// A late batch may be kept only if neither its stamp nor its holder could tell `judge`.
  void check_kept_batch(const NamespaceHistory& history, const LastBatch& batch,
                        const ProcessHistory& judge);
  /// A batch may be void only if it was not acknowledged, shown or replicated.
  void check_void_batch(const NamespaceHistory& history, const LastBatch& batch);
  /// Records whose lease `head` begins, renews or ends. `history` has the previous head.
  void update_leases(NamespaceHistory& history, const Head& head, ProcessHistory& writer);
  /// From now on, the holder must not answer for the namespace.
  void end_lease(NamespaceHistory& history, const ProcessHistory& writer);

 private:
  const EventLoop& loop_;
  Recorder& recorder_;
  PoolHistory& history_;
};

/// Checks that the process held its lease at some moment since `start`, as it must for every call
/// that does not fail with a transient error. Returns false if it did not, also if a clock fault
/// explains that.
bool check_lease(Recorder& recorder, const ProcessHistory& process, const CallStart& start);

}  // namespace blobpool::simulation
