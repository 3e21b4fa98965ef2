#pragma once

#include "base/concurrency.h"
#include "clickhouse/agent/restore_plan.h"
#include "clickhouse/reconciler/reconciler.h"

namespace blobpool::clickhouse {

/// Restores the tables of a running ClickHouse, which must not have one attached while its files
/// change. The methods that return a result are thread-safe.
class TableRestorer {
 public:
  TableRestorer(Runtime& runtime, Connection& connection, Member& member, Reconciler& reconciler)
      : runtime_(runtime), connection_(connection), member_(member), reconciler_(reconciler) {}

  /// Returns false if ClickHouse accepts no connection.
  Task<Result<bool>> probe_server() { return runtime_.call(send_probe()); }

  /// Demotes, restores and promotes the tables. After an error they are promoted again as soon as
  /// the restore's outcome is settled.
  Task<Result<RestoreResult>> restore_tables(RestorePlan plan,
                                             MountSynchronizer synchronize_mount) {
    return runtime_.call(run_restore(std::move(plan), std::move(synchronize_mount)),
                         ErrorCode::outcome_unknown);
  }

  /// Returns once ClickHouse has loaded the tables of all committed restores.
  Task<Status> wait_for_restores() { return runtime_.call(wait_for_resumed_tables()); }

 private:
  Task<Result<Semaphore::Permit>> acquire_lock();
  Task<Status> wait_for_resumed_tables();
  Task<Result<bool>> send_probe();
  Task<Result<RestoreResult>> run_restore(RestorePlan plan, MountSynchronizer synchronize_mount);
  Task<Status> prepare_databases(const RestorePlan& plan);

  Runtime& runtime_;
  Connection& connection_;
  Member& member_;
  Reconciler& reconciler_;
  TableStatements statements_{runtime_, connection_};
  /// Excludes other restores.
  Semaphore mutex_{runtime_, 1};
};

struct RestoreReport {
  RestoreResult result;
  /// These are not restored.
  LocalTables local_tables;
  /// ClickHouse loads the restored tables only at its next start.
  bool needs_clickhouse_start = false;
};

/// Member::restore_snapshot(), for a pool that may have ClickHouse's tables. `mount` and
/// `synchronize_mount` are null if the member has no mount, and `restorer` is null if it has no
/// agent.
Task<Result<RestoreReport>> restore_snapshot(Member& member, filesystem::ViewHost* mount,
                                             MountSynchronizer synchronize_mount,
                                             TableRestorer* restorer, RestoreRequest request);

}  // namespace blobpool::clickhouse
