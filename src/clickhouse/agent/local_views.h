#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "clickhouse/agent/catalog.h"

namespace blobpool::clickhouse {

/// Handles the materialized views of local databases whose source is a followed table. The mount
/// cannot refuse their CREATE, and the writer's inserts skip them.
///
/// Such a view is detached, so that its queries fail instead of omitting rows. A *guard* on the
/// source fails this server's inserts until the view is attached again. The guard's name has the
/// view's UUID, so ClickHouse holds all the state. A restart of ClickHouse attaches the view.
class LocalViews {
 public:
  /// Tells whether another member writes a table.
  using FollowPredicate = std::function<bool(const TableName&)>;

  LocalViews(Runtime& runtime, filesystem::ViewHost& host, Catalog& catalog,
             FollowPredicate is_followed)
      : host_(host), catalog_(catalog), is_followed_(std::move(is_followed)), mutex_(runtime, 1) {}

  /// Detaches the views on followed tables, and attaches the others again. Call it before a
  /// promotion loads a table, and before a scratch table is dropped. Returns the read-only tables
  /// that have a user's view or a guard.
  Task<Result<std::set<TableName>>> update_views();
  /// The views that the last successful update_views() has left detached.
  [[nodiscard]] const std::vector<TableName>& get_detached_views() const { return detached_views_; }

 private:
  /// Does nothing unless the view is in a local database, and ATTACH would restore it.
  Task<Status> detach_view(Catalog::ViewDependency dependency);
  /// Then drops the guard of `uuid`. `view` is nullopt if no such view is detached.
  Task<Status> attach_view(std::optional<TableName> view, std::string uuid);

  filesystem::ViewHost& host_;
  Catalog& catalog_;
  FollowPredicate is_followed_;
  Semaphore mutex_;
  std::vector<TableName> detached_views_;
  /// The scratch tables and their views that were already attached again. ClickHouse lists such a
  /// dependency until the scratch table is dropped.
  std::set<std::pair<TableName, TableName>> moved_views_;
};

}  // namespace blobpool::clickhouse
