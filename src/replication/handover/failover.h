#pragma once

#include "blobpool/failover.h"
#include "replication/handover/failure_detector.h"
#include "replication/handover/promoter.h"
#include "replication/handover/succession.h"

namespace blobpool {

/// Promotes this member when one other member has failed (docs/leases.md, spec/failover.pml).
///
/// It offers itself as that member's successor, so that it need not wait for the end of the lease.
class Failover {
 public:
  struct Context {
    Pool& pool;
    PeerChannel& channel;
    const Namespace& own_namespace;
    Promoter& promoter;
    PromiseHandlers& promise_handlers;
    const MemberOptions& options;
    /// Selects the tables that can move.
    std::function<Task<Result<PromotionOptions>>(std::string old_writer)> plan_failover;
  };

  /// Starts its loop on the pool's runtime.
  Failover(const Context& context, std::string old_writer);

  /// Reports a failover that is overdue, and why.
  [[nodiscard]] std::optional<HealthProblem> find_problem() const;

 private:
  struct CachedPlan {
    /// Of a head that was read before the plan was made.
    std::uint64_t write_id = 0;
    PromotionOptions options;
  };

  [[nodiscard]] bool has_tables_to_take() const;
  /// Reads the catalog now and then, unless the old writer's log brings all its claims.
  Task<Status> refresh_catalog();
  /// Fails while this member could not write the tables.
  [[nodiscard]] Status check_readiness() const;
  Result<Candidacy> grant_promise(std::uint64_t epoch);

  Task<> run();
  Task<Status> check_old_writer();
  Task<Status> replace_silent_writer(EffectiveHead current);
  Task<Status> promote_member(PromotionOptions options, std::optional<EffectiveHead> stopped_head);

  Context context_;
  Runtime& runtime_;
  std::string old_writer_;
  Successor successor_;
  FailureDetector detector_;
  SuccessorLeaseGrantor grantor_;
  Candidacy candidacy_ = Candidacy::withdrawn;
  TimePoint promise_time_ = TimePoint::min();
  TimePoint head_read_time_ = TimePoint::min();
  TimePoint catalog_read_time_ = TimePoint::min();
  std::optional<CachedPlan> plan_;
  /// All that can move has moved since the old writer was last healthy.
  bool is_finished_ = false;
  /// Of the last check, if the old writer had failed.
  std::optional<Error> error_;
};

}  // namespace blobpool
