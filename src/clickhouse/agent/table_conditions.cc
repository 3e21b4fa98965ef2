#include "clickhouse/agent/table_conditions.h"

#include "clickhouse/disk/ref_names.h"

namespace blobpool::clickhouse {
namespace {

api::TableCondition describe_replica(const Replica::Context& context, const TableName& name,
                                     const Replica& replica,
                                     const std::optional<Error>& agent_error) {
  const TimePoint loaded_time = replica.get_loaded_time();
  const Duration lag =
      loaded_time == TimePoint() ? replica.get_lag() : context.runtime.get_time() - loaded_time;
  const std::optional<Error>& error = replica.get_error();
  if (error && error->code == ErrorCode::conflict)
    return {"missing", to_seconds(lag), error->message};
  if (!replica.is_loading() && lag <= kMaxHealthyLag) return {"current", to_seconds(lag)};
  return {lag <= kMaxHealthyLag ? "loading" : "stale", to_seconds(lag),
          describe_lag_cause(context, name, replica, agent_error)};
}

void add_transitions(Reconciler& reconciler, TableConditions& conditions) {
  const auto set_state = [&](const std::string& table, const char* state, std::string cause) {
    conditions[table].state = state;
    conditions[table].cause = std::move(cause);
  };
  const TableStates& states = reconciler.get_registry().get_states();
  for (const std::string& table : states.get_demoted_tables())
    set_state(table, "demoting", "ClickHouse still has the instance that it wrote");
  for (const std::string& table : states.get_promoting_tables()) {
    const Status status = reconciler.get_promotions().check_promoted(table);
    if (!status) set_state(table, "promoting", status.error().message);
  }
  for (const std::string& table : states.get_suspended_tables())
    set_state(table, "reloading", "it is unloaded for a restore or a reload");
  for (const std::string& table : reconciler.get_doubts().get_tables())
    set_state(table, "in_doubt", "a statement was interrupted, so it is reloaded");
}

}  // namespace

std::string describe_lag_cause(const Replica::Context& context, const TableName& name,
                               const Replica& replica, const std::optional<Error>& agent_error) {
  if (const RunningQuery* query = context.catalog.find_conflicting_query(name))
    return fmt::format("its reload waits for {}", *query);
  if (replica.get_load_periods().is_load_running()) return "it is loading the table";
  const std::optional<Error>& error = replica.get_error() ? replica.get_error() : agent_error;
  return error ? error->message : "a statement is pending";
}

TableConditions list_table_conditions(const Replica::Context& context,
                                      const std::optional<Error>& agent_error,
                                      bool is_server_answering,
                                      const std::set<std::string>& unloaded_uuids) {
  TableConditions conditions;
  for (const auto& [name, replica] : context.replicas) {
    if (replica.is_updating() || replica.get_error()) {
      conditions[make_pool_table_name(name)] =
          describe_replica(context, name, replica, agent_error);
    }
  }
  add_transitions(context.handovers, conditions);
  if (is_server_answering && unloaded_uuids.empty()) return conditions;
  for (const auto& [name, table] : context.handovers.get_registry().get_tables()) {
    if (!is_server_answering) {
      conditions[name] = {"unavailable", conditions[name].lag_seconds,
                          "ClickHouse does not answer"};
    } else if (unloaded_uuids.contains(table.definition.uuid)) {
      conditions[name] = {"unloaded", 0, "ClickHouse lacks its current state; restart ClickHouse"};
    }
  }
  return conditions;
}

}  // namespace blobpool::clickhouse
