#include "clickhouse/reconciler/doubt_resolver.h"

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

std::set<std::string> list_refusing_tables(ClickHousePolicy& policy) {
  std::set<std::string> tables = policy.get_table_guard().list_refusing_tables();
  for (const auto& [id, names] : policy.get_definitions_in_doubt().list_statements()) {
    for (const TableName& name : names) tables.insert(make_pool_table_name(name));
  }
  return tables;
}

}  // namespace

Task<> DoubtResolver::resolve_doubts() {
  while (true) {
    if (const Status status = co_await poll_mount(); !status && !status.error().is_transient())
      log_event(LogLevel::warning, "clickhouse_reload_failed", "{}", status.error());
    co_await context_.runtime.sleep_for(kPollInterval);
  }
}

Task<Result<std::set<std::string>>> DoubtResolver::fetch_tables() {
  std::set<std::string> tables;
  CO_RETURN_IF_ERROR(co_await call_disk_policy(
      context_.host, [&](ClickHousePolicy& policy) { tables = list_refusing_tables(policy); }));
  tables.insert_range(pool_tables_);
  co_return tables;
}

Task<Status> DoubtResolver::check_table(std::string pool_table) {
  bool is_refusing = false;
  CO_RETURN_IF_ERROR(co_await call_disk_policy(context_.host, [&](ClickHousePolicy& policy) {
    is_refusing = list_refusing_tables(policy).contains(pool_table);
  }));
  if (!is_refusing && !pool_tables_.contains(pool_table)) co_return Status();
  co_return make_error(ErrorCode::not_mounted, "the table is in doubt");
}

std::optional<HealthProblem> DoubtResolver::find_problem(
    const std::set<std::string>& pool_tables) const {
  if (pool_tables.empty()) return std::nullopt;
  std::string reported_table = *pool_tables.begin();
  std::string cause;
  for (const std::string& pool_table : pool_tables) {
    const RunningQuery* query = demotions_.find_blocking_query(pool_table);
    if (query == nullptr) continue;
    reported_table = pool_table;
    cause = fmt::format("; the reload waits for {}", *query);
    break;
  }
  return HealthProblem{Severity::warning, "clickhouse_table_in_doubt",
                       fmt::format("table={} refuses statements until it is reloaded, because "
                                   "a statement was interrupted (table_count={}){}",
                                   reported_table, pool_tables.size(), cause)};
}

Task<Status> DoubtResolver::poll_mount() {
  CO_RETURN_IF_ERROR(co_await update_listing());
  if (tables_in_doubt_.empty() && statements_in_doubt_.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await registry_.get_member().wait_until_live(0s));
  CO_RETURN_IF_ERROR(co_await synchronize_mount_());
  for (const auto& [id, names] : statements_in_doubt_)
    CO_RETURN_IF_ERROR(co_await start_replay(id, names));
  const auto settled_tables = tables_in_doubt_;
  CO_RETURN_IF_ERROR(co_await update_listing());
  if (!statements_in_doubt_.empty()) co_return Status();
  std::vector<std::string> attached_tables;
  for (const auto& [uuid, pool_table] : settled_tables) {
    if (!tables_in_doubt_.contains(uuid)) continue;
    CO_ASSIGN_OR_RETURN(const std::string attached_uuid,
                        co_await context_.catalog.find_table_uuid(registry_.find_name(pool_table)));
    if (!attached_uuid.empty()) {
      attached_tables.push_back(pool_table);
    } else if (registry_.is_own_table(pool_table)) {
      CO_RETURN_IF_ERROR(co_await call_disk_policy(context_.host, [&](ClickHousePolicy& policy) {
        policy.get_table_records().end_doubt(uuid);
      }));
    }
  }
  for (const std::string& pool_table : attached_tables)
    registry_.update_states().request_reload(pool_table);
  co_return Status();
}

Task<Status> DoubtResolver::start_replay(filesystem::Inode id, std::vector<TableName> names) {
  bool is_writable = true;
  for (const TableName& name : names) {
    CO_ASSIGN_OR_RETURN(const TableAccess access, co_await registry_.get_member().get_table_access(
                                                      make_pool_table_name(name)));
    is_writable = is_writable && access.is_writable;
  }
  std::string statement;
  CO_RETURN_IF_ERROR(co_await call_disk_policy(context_.host, [&](ClickHousePolicy& policy) {
    if (is_writable) statement = policy.get_definitions_in_doubt().begin_replay(id);
  }));
  if (!statement.starts_with("DROP")) co_return co_await replay_statement(id, names, statement);
  // It waits for the table's queries, and concerns no other table.
  running_drops_.insert(id);
  context_.runtime.spawn([this, id, names, statement]() -> Task<> {
    if (const Status status = co_await replay_statement(id, names, statement); !status)
      log_event(LogLevel::info, "clickhouse_replay_failed", "{}", status.error());
    running_drops_.erase(id);
  });
  co_return Status();
}

Task<Status> DoubtResolver::replay_statement(filesystem::Inode id, std::vector<TableName> names,
                                             std::string statement) {
  Status status;
  if (!statement.empty()) status = co_await context_.statements.run_command(statement);
  if (!status && status.error().is_transient()) co_return status;
  if (!status) log_event(LogLevel::info, "clickhouse_replay_failed", "{}", status.error());

  // A handover or a client's DETACH can prevent the replay.
  std::set<std::string> unloaded_tables;
  for (const TableName& name : names) {
    CO_ASSIGN_OR_RETURN(const std::string uuid, co_await context_.catalog.find_table_uuid(name));
    CO_ASSIGN_OR_RETURN(
        const std::string stored_uuid,
        co_await find_stored_uuid(registry_.get_member(), make_pool_table_name(name)));
    if (uuid == stored_uuid || is_local_uuid(uuid)) continue;
    if (!uuid.empty()) CO_RETURN_IF_ERROR(co_await context_.statements.detach_table(name));
    unloaded_tables.insert(make_pool_table_name(name));
  }
  CO_RETURN_IF_ERROR(co_await call_disk_policy(context_.host, [&](ClickHousePolicy& policy) {
    policy.get_definitions_in_doubt().remove_statement(id);
  }));
  for (const std::string& pool_table : unloaded_tables)
    registry_.update_states().request_resume(pool_table);
  co_return Status();
}

Task<Status> DoubtResolver::update_listing() {
  std::map<std::string, std::string> tables;
  std::set<std::string> pool_tables;
  decltype(statements_in_doubt_) statements;
  // A suspension or a replay can end during the listing, and so outdate it.
  std::set<std::string> suspended_tables = registry_.get_states().get_suspended_tables();
  const std::set<filesystem::Inode> running_drops = running_drops_;
  CO_RETURN_IF_ERROR(co_await call_disk_policy(context_.host, [&](ClickHousePolicy& policy) {
    tables = policy.get_table_guard().list_tables_in_doubt();
    pool_tables.insert_range(policy.get_table_records().list_names(&NameRecord::is_reloading));
    statements = policy.get_definitions_in_doubt().list_statements();
  }));
  suspended_tables.insert_range(registry_.get_states().get_suspended_tables());
  // The demotion of a table that has been handed over unloads it.
  std::erase_if(tables,
                [this](const auto& table) { return !registry_.is_own_table(table.second); });
  pool_tables.insert_range(tables | std::views::values);
  for (const TableName& name : statements | std::views::values | std::views::join)
    pool_tables.insert(make_pool_table_name(name));
  std::erase_if(tables, [&](const auto& table) { return suspended_tables.contains(table.second); });
  std::erase_if(statements, [&](const auto& entry) { return running_drops.contains(entry.first); });
  tables_in_doubt_ = std::move(tables);
  statements_in_doubt_ = std::move(statements);
  for (const std::string& pool_table : pool_tables_) {
    if (pool_tables.contains(pool_table) || !registry_.is_own_table(pool_table)) continue;
    const TableName name = registry_.find_name(pool_table);
    if (!registry_.get_states().is_writable(pool_table)) {
      pool_tables.insert(pool_table);
    } else if (name.table.starts_with(kReplacementPrefix)) {
      context_.runtime.spawn(drop_replacement(name));
    }
  }
  pool_tables_ = std::move(pool_tables);
  co_return Status();
}

Task<> DoubtResolver::drop_replacement(TableName name) {
  const Status status = co_await context_.statements.run_command(
      fmt::format("DROP TABLE IF EXISTS {} {}", name, kDdlSettings));
  if (!status) log_event(LogLevel::warning, "clickhouse_reload_failed", "{}", status.error());
}

}  // namespace blobpool::clickhouse
