#include "clickhouse/agent/read_check.h"

#include "clickhouse/disk/ref_names.h"
#include "format/handover.h"

namespace blobpool::clickhouse {
namespace {

Status make_unloaded_error() {
  return make_error(ErrorCode::not_mounted, "ClickHouse has not loaded the followed tables");
}

Status make_stale_error() {
  return make_error(ErrorCode::not_mounted, "a followed table is stale in ClickHouse");
}

Status check_replica(const Replica::Context& context, const TableName& name, const Replica& replica,
                     const ReadCheck& check) {
  const bool is_selected = check.table_pattern.has_value();
  if (const std::optional<Error>& error = replica.get_error()) {
    const bool is_conflict = error->code == ErrorCode::conflict;
    if (is_selected ? is_conflict || replica.get_view_uuid().empty()
                    : is_conflict && !replica.get_source().is_conflicted())
      return make_error(ErrorCode::not_mounted, "ClickHouse lacks a followed table");
  }
  // A former writer's own table can be stale by any time.
  if (context.handovers.is_demoted(name) &&
      !context.handovers.is_suspending(make_pool_table_name(name)))
    return make_stale_error();
  if (check.allows_stale_tables) return {};
  const TimePoint now = context.runtime.get_time();
  const TimePoint loaded_time = replica.get_loaded_time();
  const Duration lag = is_selected
                           ? now - loaded_time
                           : replica.get_load_periods().get_lag_without_loads(loaded_time, now);
  return lag <= kMaxHealthyLag ? Status() : make_stale_error();
}

}  // namespace

Status check_replicas(const Replica::Context& context, const ReadCheck& check,
                      bool has_loaded_tables) {
  const std::optional<std::string>& pattern = check.table_pattern;
  if (!context.catalog.is_connected() || (!pattern && !has_loaded_tables))
    return make_unloaded_error();
  if (context.feed_time < context.runtime.get_time() - kMaxHealthyLag) return make_stale_error();
  bool has_table = !pattern || context.handovers.is_own_table(*pattern);
  for (const auto& [name, replica] : context.replicas) {
    if (pattern && !matches_table_pattern(*pattern, make_pool_table_name(name))) continue;
    if (!has_loaded_tables && replica.is_loading()) return make_unloaded_error();
    RETURN_IF_ERROR(check_replica(context, name, replica, check));
    has_table = has_table || replica.get_source().find_definition();
  }
  return has_table ? Status() : make_error(ErrorCode::not_mounted, "the server has no such table");
}

}  // namespace blobpool::clickhouse
