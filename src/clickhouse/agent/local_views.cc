#include "clickhouse/agent/local_views.h"

#include "base/log.h"
#include "clickhouse/disk/clickhouse_policy.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::string_view kDetachVerb = "DETACH VIEW";

/// Logs a permanent error and returns success, so that one view cannot block a promotion.
Status ignore_permanent_error(Status status, const TableName& name) {
  if (status || status.error().is_transient()) return status;
  log_event(LogLevel::warning, "clickhouse_view_skipped", "view={} error={}", name, status.error());
  return {};
}

}  // namespace

Task<Result<std::set<TableName>>> LocalViews::update_views() {
  const auto lock = co_await mutex_.acquire(1);
  const auto is_skipped = [this](const Catalog::ViewDependency& dependency) {
    return dependency.is_source_read_only && is_followed_(dependency.source);
  };
  CO_ASSIGN_OR_RETURN(auto dependencies, co_await catalog_.list_views_on_followed_tables());
  bool has_changed = false;
  decltype(moved_views_) moved_views;
  for (const Catalog::ViewDependency& dependency : dependencies) {
    const auto& [source, view, is_source_read_only] = dependency;
    if (view.database == kScratchDatabase || is_followed_(view)) continue;
    // The RENAME of a dropped table moves its views too. An ATTACH connects them by name again.
    if (source.database == kScratchDatabase) {
      moved_views.emplace(source, view);
      if (moved_views_.contains({source, view})) continue;
    } else if (!is_skipped(dependency)) {
      continue;
    }
    CO_RETURN_IF_ERROR(ignore_permanent_error(co_await detach_view(dependency), view));
    has_changed = true;
  }
  moved_views_ = std::move(moved_views);
  if (std::exchange(has_changed, false)) {
    CO_ASSIGN_OR_RETURN(dependencies, co_await catalog_.list_views_on_followed_tables());
  }

  CO_ASSIGN_OR_RETURN(const auto guards, co_await catalog_.list_local_view_guards());
  std::vector<TableName> detached_views;
  for (const auto& [guard, uuid] : guards) {
    const auto dependency = std::ranges::find(dependencies, guard, &Catalog::ViewDependency::view);
    CO_ASSIGN_OR_RETURN(
        const std::uint64_t detach_count,
        co_await catalog_.count_statements(format_own_statement_condition(kDetachVerb)));
    if (detach_count > 0)
      co_return make_error(ErrorCode::overloaded, "an earlier DETACH VIEW is still running");
    CO_ASSIGN_OR_RETURN(auto view, co_await catalog_.find_detached_table(uuid));
    // One listing can miss a database that is being renamed.
    if (!view) {
      CO_ASSIGN_OR_RETURN(view, co_await catalog_.find_detached_table(uuid));
    }
    if (view && dependency != dependencies.end() && is_skipped(*dependency)) {
      detached_views.push_back(*view);
      continue;
    }
    const Status status = co_await attach_view(view, uuid);
    CO_RETURN_IF_ERROR(ignore_permanent_error(status, view.value_or(guard)));
    if (!status && view) detached_views.push_back(*view);
    has_changed = true;
  }
  detached_views_ = std::move(detached_views);
  if (has_changed) {
    CO_ASSIGN_OR_RETURN(dependencies, co_await catalog_.list_views_on_followed_tables());
  }
  std::set<TableName> sources;
  for (const Catalog::ViewDependency& dependency : dependencies) {
    if (dependency.view.database != kScratchDatabase || guards.contains(dependency.view))
      sources.insert(dependency.source);
  }
  co_return sources;
}

Task<Status> LocalViews::detach_view(Catalog::ViewDependency dependency) {
  const TableName& view = dependency.view;
  // Catalog::is_local_database() would wait for every DDL statement in that database.
  bool is_local = false;
  CO_RETURN_IF_ERROR(co_await call_disk_policy(host_, [&](ClickHousePolicy& policy) {
    is_local = !policy.get_table_swaps().has_database_directory(view.database);
  }));
  if (!is_local) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::string uuid,
                      co_await catalog_.find_detachable_view_uuid(dependency));
  if (uuid.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await catalog_.drop_insert_guard(uuid));
  CO_RETURN_IF_ERROR(co_await catalog_.attach_insert_guard(uuid, dependency.source));
  log_event(LogLevel::warning, "clickhouse_view_skipped",
            "detaching the materialized view={}, because this server does not write its source={}",
            view, dependency.source);
  co_return co_await catalog_.detach_view(view);
}

Task<Status> LocalViews::attach_view(std::optional<TableName> view, std::string uuid) {
  if (view) CO_RETURN_IF_ERROR(co_await catalog_.attach_view(*view));
  co_return co_await catalog_.drop_insert_guard(uuid);
}

}  // namespace blobpool::clickhouse
