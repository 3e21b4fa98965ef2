#pragma once

#include "member/request_services.h"

namespace blobpool {

/// Starts the name of every scheduled snapshot, and of no other.
inline constexpr std::string_view kScheduledSnapshotPrefix = ".auto-";

Status check_snapshot_schedule(const MemberOptions& options);

/// Implements MemberOptions::snapshot_interval. Its only state is the snapshots' names, which hold
/// the store's time, so any process that gets the lease continues the schedule.
class SnapshotScheduler {
 public:
  /// Does nothing unless `options` has a schedule. Must outlive the runtime's tasks.
  SnapshotScheduler(const CatalogServices& services, const MemberOptions& options);

  /// The error of the last attempt.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  Task<> run_schedule();
  Task<Status> update_snapshots(WallTime now);
  Task<Status> delete_expired_snapshots(WallTime now);
  /// Oldest first.
  [[nodiscard]] Result<std::vector<WallTime>> list_snapshot_times() const;

  const CatalogServices& services_;
  Duration interval_;
  Duration retention_;
  /// The store's time since which this process has followed the schedule without interruption.
  std::optional<WallTime> start_time_;
  WallTime last_update_time_;
  std::optional<Error> error_;
};

}  // namespace blobpool
