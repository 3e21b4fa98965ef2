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
    return history.holder != &writer || loop_.get_wall_time() >= writer.lease_end;
  }
  /// A batch may enter the log only with a write that names the register of another process, or
  /// that follows its prepare write, in the same epoch, if that has landed within the lease.
  void check_prepared_batch(const NamespaceHistory& history, const Head& head,
                            const ProcessHistory& writer, bool is_commit);
  /// A batch that is published before the next version of its head must be in all its registers.
  void check_registers(const NamespaceHistory& history, const LastBatch& batch);
  /// A late commit write may be kept only if `judge` could ask neither its holder nor a register.
  void check_kept_batch(const LastBatch& batch, const ProcessHistory& judge);
  /// A batch may be void only if it was not acknowledged, shown or replicated.
  void check_void_batch(const NamespaceHistory& history, const LastBatch& batch);
  /// Records whose lease `head` begins, renews or ends. `history` has the previous head.
  void update_leases(NamespaceHistory& history, const Head& head, ProcessHistory& writer);
  /// From now on, the holder must not answer for the namespace.
  void end_lease(NamespaceHistory& history, const ProcessHistory& writer);

 private:
  [[nodiscard]] bool can_ask_register(const WitnessRegister& witness, const ProcessHistory& judge,
                                      TimePoint time) const;

  const EventLoop& loop_;
  Recorder& recorder_;
  PoolHistory& history_;
};

/// True if no fault since `time` can have kept `judge` from getting an answer from `process`.
bool is_reachable(const PoolHistory& history, const ProcessHistory& process,
                  const ProcessHistory& judge, TimePoint time);

/// Checks that the process held its lease at some moment since `start`, as it must for every call
/// that does not fail with a transient error. Returns false if it did not, also if a clock fault
/// explains that.
bool check_lease(Recorder& recorder, const ProcessHistory& process, const CallStart& start);

}  // namespace blobpool::simulation
