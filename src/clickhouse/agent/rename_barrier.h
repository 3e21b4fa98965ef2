#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/concurrency.h"
#include "clickhouse/agent/running_queries.h"
#include "filesystem/view_host.h"

namespace blobpool::clickhouse {

/// Takes a table's name away only while no query can observe that.
///
/// RENAME and EXCHANGE change the name inside the object that running queries hold, and a query
/// that is being planned would then find no row policy. ClickHouse first renames the definition's
/// file, under the mutex of its database. While the mount holds that call, no query can resolve the
/// table, and the agent waits for those that may have. If that takes too long, the call fails, the
/// statement has no effect, and the agent repeats it.
class RenameBarrier {
 public:
  RenameBarrier(Runtime& runtime, Connection& connection, filesystem::ViewHost& host)
      : runtime_(runtime), connection_(connection), host_(host) {}

  /// Runs `statement`, which moves `table` into the scratch database.
  Task<Status> run_statement(std::string statement, std::string table);

  /// The query for which the last attempt was postponed.
  [[nodiscard]] const std::optional<RunningQuery>& get_conflict() const { return conflict_; }

 private:
  /// Returns false if a query conflicts.
  Task<Result<bool>> try_statement(std::string statement, std::string table);
  Task<Result<bool>> run_held_statement(std::string statement, ViewUsage usage);
  /// Requires that the rename is held. Returns false if a query still conflicts.
  Task<Result<bool>> drain_queries(ViewUsage usage);
  Task<Status> update_queries();

  Runtime& runtime_;
  Connection& connection_;
  filesystem::ViewHost& host_;
  Semaphore mutex_{runtime_, 1};
  /// The last listing.
  std::vector<RunningQuery> queries_;
  TimePoint listing_time_ = TimePoint::min();
  std::optional<RunningQuery> conflict_;
};

}  // namespace blobpool::clickhouse
