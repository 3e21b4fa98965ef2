#include "clickhouse/agent/table_reloader.h"

#include <ranges>

#include "base/log.h"
#include "clickhouse/disk/clickhouse_policy.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kPollInterval = 200ms;

/// Returns an empty string if the pool lacks the table.
Task<Result<std::string>> find_stored_uuid(Member& member, std::string pool_table) {
  const auto definition = co_await member.find_part(pool_table, std::string(kDefinitionRef), {});
  if (has_error(definition, ErrorCode::not_found)) co_return std::string();
  CO_RETURN_IF_ERROR(definition);
  co_return parse_clickhouse_ref(pool_table, *definition).value_or(ClickHouseRef()).uuid;
}

}  // namespace

Task<> TableReloader::serve_tables() {
  // Until then no table counts as own.
  co_await handovers_.wait_for_inherited_suspension();
  while (true) {
    if (const Status status = co_await reload_tables(); !status && !status.error().is_transient())
      log_event(LogLevel::warning, "clickhouse_reload_failed", "{}", status.error());
    co_await context_.runtime.sleep_for(kPollInterval);
  }
}

Task<Result<std::set<std::string>>> TableReloader::fetch_tables() {
  std::set<std::string> tables;
  CO_RETURN_IF_ERROR(co_await call_disk_policy(context_.host, [&](ClickHousePolicy& policy) {
    tables = policy.get_tables_in_doubt().list_refusing_tables();
    for (const auto& [id, names] : policy.get_definitions_in_doubt().list_statements()) {
      for (const TableName& name : names) tables.insert(make_pool_table_name(name));
    }
  }));
  tables.insert_range(pool_tables_);
  co_return tables;
}

std::optional<HealthProblem> TableReloader::find_problem(const std::set<std::string>& pool_tables) {
  if (pool_tables.empty()) return std::nullopt;
  return HealthProblem{Severity::warning, "clickhouse_table_in_doubt",
                       fmt::format("table={} refuses statements until it is reloaded, because "
                                   "a statement was interrupted (table_count={})",
                                   *pool_tables.begin(), pool_tables.size())};
}

Task<Status> TableReloader::reload_tables() {
  CO_RETURN_IF_ERROR(co_await update_listing());
  if (pool_tables_.empty() && statements_in_doubt_.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await member_.wait_until_live(0s));
  if (!tables_in_doubt_.empty() || !statements_in_doubt_.empty())
    CO_RETURN_IF_ERROR(co_await synchronize_mount_());
  for (const auto& [id, names] : statements_in_doubt_)
    CO_RETURN_IF_ERROR(co_await replay_statement(id, names));
  const auto settled_tables = tables_in_doubt_;
  CO_ASSIGN_OR_RETURN(Semaphore::Permit lock, co_await restorer_.acquire_lock());
  CO_RETURN_IF_ERROR(co_await end_reloads());
  if (!statements_in_doubt_.empty()) co_return Status();
  std::set<std::string> attached_tables;
  for (const auto& [uuid, pool_table] : settled_tables) {
    if (!tables_in_doubt_.contains(uuid)) continue;
    CO_ASSIGN_OR_RETURN(const std::string attached_uuid, co_await context_.catalog.find_table_uuid(
                                                             handovers_.find_name(pool_table)));
    if (!attached_uuid.empty()) {
      attached_tables.insert(pool_table);
    } else if (handovers_.is_own_table(pool_table)) {
      CO_RETURN_IF_ERROR(
          co_await update_disk([&](TablesInDoubt& doubts) { doubts.remove_table(uuid); }));
    }
  }
  CO_RETURN_IF_ERROR(co_await handovers_.add_view_tables(attached_tables));
  pool_tables_.insert_range(attached_tables);
  CO_RETURN_IF_ERROR(co_await update_disk([&](TablesInDoubt& doubts) {
    for (const std::string& pool_table : attached_tables) doubts.begin_reload(pool_table);
  }));
  co_await restorer_.reload_tables(attached_tables, synchronize_mount_, std::move(lock));
  co_return Status();
}

Task<Status> TableReloader::replay_statement(filesystem::Inode id, std::vector<TableName> names) {
  bool is_writable = true;
  for (const TableName& name : names) {
    CO_ASSIGN_OR_RETURN(const TableAccess access,
                        co_await member_.get_table_access(make_pool_table_name(name)));
    is_writable = is_writable && access.is_writable;
  }
  std::string statement;
  CO_RETURN_IF_ERROR(co_await call_disk_policy(context_.host, [&](ClickHousePolicy& policy) {
    if (is_writable) statement = policy.get_definitions_in_doubt().begin_replay(id);
  }));
  Status status;
  if (!statement.empty()) status = co_await context_.statements.run_command(statement);
  if (!status && status.error().is_transient()) co_return status;
  if (!status) log_event(LogLevel::info, "clickhouse_replay_failed", "{}", status.error());

  // A handover or a client's DETACH can prevent the replay.
  std::set<std::string> unloaded_tables;
  for (const TableName& name : names) {
    CO_ASSIGN_OR_RETURN(const std::string uuid, co_await context_.catalog.find_table_uuid(name));
    CO_ASSIGN_OR_RETURN(const std::string stored_uuid,
                        co_await find_stored_uuid(member_, make_pool_table_name(name)));
    if (uuid == stored_uuid || is_local_uuid(uuid)) continue;
    if (!uuid.empty()) CO_RETURN_IF_ERROR(co_await context_.statements.detach_table(name));
    unloaded_tables.insert(make_pool_table_name(name));
  }
  CO_RETURN_IF_ERROR(co_await call_disk_policy(context_.host, [&](ClickHousePolicy& policy) {
    policy.get_definitions_in_doubt().remove_statement(id);
  }));
  if (!unloaded_tables.empty())
    CO_RETURN_IF_ERROR(co_await handovers_.resume_tables(unloaded_tables));
  co_return Status();
}

Task<Status> TableReloader::end_reloads() {
  const auto promoted_tables =
      pool_tables_ | std::views::filter(std::bind_front(&TableReloader::is_promoted, this)) |
      std::ranges::to<std::vector>();
  CO_RETURN_IF_ERROR(co_await update_disk([&](TablesInDoubt& doubts) {
    for (const std::string& pool_table : promoted_tables) doubts.end_reload(pool_table);
  }));
  co_return co_await update_listing();
}

Task<Status> TableReloader::update_listing() {
  std::map<std::string, std::string> tables;
  std::set<std::string> reloads;
  decltype(statements_in_doubt_) statements;
  CO_RETURN_IF_ERROR(co_await call_disk_policy(context_.host, [&](ClickHousePolicy& policy) {
    tables = policy.get_tables_in_doubt().list_tables();
    reloads.insert_range(policy.get_tables_in_doubt().get_reloads() | std::views::keys);
    statements = policy.get_definitions_in_doubt().list_statements();
  }));
  // The demotion of a table that has been handed over unloads it.
  std::erase_if(tables,
                [this](const auto& table) { return !handovers_.is_own_table(table.second); });
  tables_in_doubt_ = std::move(tables);
  has_listing_ = true;
  const std::set<std::string> previous_tables = pool_tables_;
  std::erase_if(pool_tables_, std::bind_front(&TableReloader::is_promoted, this));
  pool_tables_.merge(reloads);
  statements_in_doubt_ = std::move(statements);
  for (const TableName& name : statements_in_doubt_ | std::views::values | std::views::join)
    pool_tables_.insert(make_pool_table_name(name));
  pool_tables_.insert_range(tables_in_doubt_ | std::views::values);
  for (const std::string& pool_table : previous_tables) {
    const TableName name = handovers_.find_name(pool_table);
    if (name.table.starts_with(kReplacementPrefix) && !has_table(pool_table) &&
        handovers_.is_own_table(pool_table))
      context_.runtime.spawn(drop_replacement(name));
  }
  co_return Status();
}

Task<> TableReloader::drop_replacement(TableName name) {
  const Status status = co_await context_.statements.run_command(
      fmt::format("DROP TABLE IF EXISTS {} {}", name, kDdlSettings));
  if (!status) log_event(LogLevel::warning, "clickhouse_reload_failed", "{}", status.error());
}

Task<Status> TableReloader::update_disk(std::function<void(TablesInDoubt&)> function) {
  co_return co_await call_disk_policy(
      context_.host, [&](ClickHousePolicy& policy) { function(policy.get_tables_in_doubt()); });
}

}  // namespace blobpool::clickhouse
