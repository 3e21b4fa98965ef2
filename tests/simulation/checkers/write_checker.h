#pragma once

#include <list>
#include <set>

#include "simulation/model/pool_history.h"
#include "simulation/model/request_model.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

using TransactionId = std::pair<const NamespaceHistory*, StateIndex>;

/// A write and all its retries under one idempotency key.
struct TrackedWrite {
  std::uint64_t id = 0;
  /// Those of each attempt. They differ if the base of a mutation has changed between them.
  std::vector<std::vector<Step>> attempted_steps;
  CallStart first_start;
  /// The processes on which an attempt is pending, or has ended with an unknown outcome.
  std::multiset<const ProcessHistory*> open_attempts;
  /// The transactions that it may have caused.
  std::vector<TransactionId> matches;
  /// No later attempt may have an effect there. A member that rejoins has another namespace.
  const NamespaceHistory* acknowledging_namespace = nullptr;
};

/// Matches the members' own transactions with the clients' writes.
///
/// Checks that every transaction is exactly the effect of a write in progress, that no write takes
/// effect twice or after it has failed, and that every answer is right for a committed state.
class WriteChecker {
 public:
  WriteChecker(Recorder& recorder, PoolHistory& history) : recorder_(recorder), history_(history) {}

  /// The result lives as long as the checker.
  TrackedWrite& add_write(CallStart start);
  static void begin_attempt(TrackedWrite& write, const ProcessHistory& process,
                            std::vector<Step> steps) {
    write.attempted_steps.push_back(std::move(steps));
    write.open_attempts.insert(&process);
  }
  /// After a success, returns a state that every later read of the namespace includes.
  RefState end_attempt(TrackedWrite& write, const ProcessHistory& process, const CallStart& start,
                       const Status& status);

  /// Checks the newest transaction of `own`.
  void check_transaction(const NamespaceHistory& own, const ProcessHistory& writer);
  /// Forgets the transactions that `own` no longer has.
  void remove_lost_matches(const NamespaceHistory& own);

 private:
  using Outcome = std::expected<Parts, ErrorCode>;

  /// What the source of a relink has had under its name during the write.
  [[nodiscard]] std::vector<PartRefs> list_source_refs(const TrackedWrite& write) const;
  /// For the conflicts in `parts`. There are several sets, because the member learns of drops and
  /// handovers with a delay.
  [[nodiscard]] std::vector<OriginRoles> list_origin_roles(const TrackedWrite& write,
                                                           const NamespaceHistory& own,
                                                           const Parts& parts) const;
  /// True if the write turns the state at `index` into `outcome`.
  [[nodiscard]] bool has_outcome(const TrackedWrite& write, const NamespaceHistory& own,
                                 StateIndex index, const Outcome& outcome) const;
  /// Returns the first state since `start` at which the write changes nothing, and either
  /// succeeds or fails with `error`.
  [[nodiscard]] std::optional<StateIndex> find_idle_outcome(const TrackedWrite& write,
                                                            const NamespaceHistory& own,
                                                            const CallStart& start,
                                                            std::optional<ErrorCode> error) const;
  /// The write has not caused the transactions for which `is_excluded` is true.
  void retract_matches(TrackedWrite& write, const std::function<bool(TransactionId)>& is_excluded);
  void check_single_effect(const TrackedWrite& write);
  [[nodiscard]] std::size_t count_causes(TransactionId transaction) const;

  Recorder& recorder_;
  PoolHistory& history_;
  std::list<TrackedWrite> writes_;
};

}  // namespace blobpool::simulation
