#include "clickhouse/promotion/table_demoter.h"

#include <ranges>

#include "base/log.h"
#include "base/retry.h"
#include "clickhouse/disk/table_swaps.h"
#include "clickhouse/sql/view_links.h"

namespace blobpool::clickhouse {
namespace {

// An exchange can fail once because a handover has removed the definition's file meanwhile.
constexpr int kMaxExchangeFailureCount = 3;
constexpr Duration kPollInterval = 20ms;

bool has_table_engine(std::string_view text, std::string_view engine) {
  const Result<DefinitionSyntax> syntax = DefinitionSyntax::parse(text);
  return syntax && syntax->keywords.ends_with("TABLE") && syntax->engine == engine;
}

bool is_null_table(std::string_view text) { return has_table_engine(text, "Null"); }

}  // namespace

Task<Status> TableDemoter::set_table_read_only(TableName name) {
  if (tables_.at(name).is_read_only) co_return Status();
  const TableRef definition = tables_.at(name).definition;
  CO_ASSIGN_OR_RETURN(const Bytes text, co_await filesystem::read_file_ref(definition.handle));
  if (classify_definition(text.get_view()).kind != TableKind::merge_tree) {
    // The mount refuses the changes of such a table.
    tables_.at(name).is_read_only = true;
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const std::string uuid, co_await context_.catalog.find_table_uuid(name));
  if (uuid != definition.uuid) co_return Status();
  bool has_stub = false;
  CO_RETURN_IF_ERROR(co_await context_.update_disk([&](TableSwaps& swaps) {
    has_stub = swaps.find_own_uuid(name).empty() &&
               swaps.add_stub(name, std::string(text.get_view())).has_value();
  }));
  if (!has_stub) co_return Status();
  // The mount refuses the new definition, but ClickHouse keeps the setting in its memory.
  const Status status = co_await context_.statements.run_command(fmt::format(
      "ALTER TABLE {} MODIFY SETTING table_readonly = 1 SETTINGS lock_acquire_timeout = 1", name));
  CO_RETURN_IF_ERROR(co_await context_.remove_stub(name));
  if (!status && status.error().is_transient()) co_return status;
  tables_.at(name).is_read_only = true;
  co_return Status();
}

Task<Result<bool>> TableDemoter::replace_table(TableName name, AttachFunction attach_replica) {
  const TableRef definition = tables_.at(name).definition;
  CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await filesystem::read_file_ref(definition.handle));
  const std::string text(bytes.get_view());
  // Without its view, an INSERT into a writable Null table would succeed and store nothing.
  tables_.at(name).may_be_null_table = is_null_table(text);
  tables_changed_.notify_all();
  if (parse_view_links(text, name.database)) {
    co_await tables_changed_.wait_until([this] {
      return std::ranges::none_of(tables_ | std::views::values, &Table::may_be_null_table);
    });
  }
  // A writable view finds its inner table only if both the name and the UUID match. But the view
  // waits for a Null table.
  if (name.table.starts_with(kInnerTablePrefix) && !is_null_table(text)) {
    const auto is_its_view = [&](const Table& table) {
      return name.table.ends_with(table.definition.uuid);
    };
    co_await tables_changed_.wait_until(
        [&] { return std::ranges::none_of(tables_ | std::views::values, is_its_view); });
  }
  const TableName swap_name = context_.make_swap_name(name, text);
  const Result<bool> is_replaced = co_await try_replacement(name, text, swap_name, attach_replica);
  // After an error, either table can have the swap name.
  start_unload(swap_name, definition.uuid);
  if (is_replaced) tables_.erase(name);
  tables_changed_.notify_all();
  co_return is_replaced;
}

Task<Result<bool>> TableDemoter::try_replacement(TableName name, std::string text,
                                                 TableName swap_name,
                                                 AttachFunction attach_replica) {
  CO_RETURN_IF_ERROR(co_await context_.wait_for_replays(name));
  CO_ASSIGN_OR_RETURN(std::string uuid, co_await context_.catalog.find_table_uuid(name));
  if (uuid.empty()) {
    CO_RETURN_IF_ERROR(co_await context_.statements.wait_for_attachment(name));
    CO_ASSIGN_OR_RETURN(uuid, co_await context_.catalog.find_table_uuid(name));
  }
  // A local definition that moves to the private table can uncover another member's of that name.
  bool is_local = false;
  CO_RETURN_IF_ERROR(co_await context_.update_disk([&](TableSwaps& swaps) {
    is_local = swaps.has_private_definition(name);
    swaps.release_detached_flag(name);
  }));
  if (is_local || uuid != tables_.at(name).definition.uuid) co_return false;
  // Without the privilege, the demotion must still proceed.
  const Status killed = co_await context_.statements.cancel_mutations(name);
  if (!killed && killed.error().is_transient()) co_return std::unexpected(killed.error());
  if (!killed) log_event(LogLevel::warning, "clickhouse_cancellation_failed", "{}", killed.error());
  // An INSERT that has resolved a Null table would find no view under the swap name.
  bool could_skip_view = is_null_table(text);
  // During an EXCHANGE neither table has views, and both Distributed tables forward inserts.
  if (has_table_engine(text, "Distributed")) {
    CO_ASSIGN_OR_RETURN(could_skip_view, co_await context_.catalog.has_dependent_view(name));
  }
  if (attach_replica && !could_skip_view &&
      tables_.at(name).failure_count < kMaxExchangeFailureCount) {
    const Status status = co_await exchange_table(name, text, swap_name, attach_replica);
    if (status || status.error().is_transient()) co_return status.transform([] { return true; });
    log_event(LogLevel::warning, "clickhouse_exchange_failed", "table={} error={}", name,
              status.error());
    // The follower's table may have the swap name, so its UUID cannot be attached again.
    ++tables_.at(name).failure_count;
    co_return std::unexpected(status.error());
  }
  CO_RETURN_IF_ERROR(co_await context_.statements.detach_table(name));
  co_return false;
}

Task<Status> TableDemoter::exchange_table(TableName name, std::string text, TableName swap_name,
                                          AttachFunction attach_replica) {
  const TimePoint start_time = context_.runtime.get_time();
  CO_RETURN_IF_ERROR(co_await context_.add_guard(swap_name, text));
  CO_RETURN_IF_ERROR(co_await context_.add_stub(name, std::move(text)));
  Status status = co_await attach_replica(swap_name);
  if (status) status = co_await context_.catalog.exchange_tables(name, swap_name, start_time);
  CO_RETURN_IF_ERROR(co_await context_.remove_stub(name));
  co_return status;
}

void TableDemoter::start_unload(TableName swap_name, std::string uuid) {
  unloading_uuids_.insert(uuid);
  used_uuids_.insert(uuid);
  context_.runtime.spawn(unload_table(std::move(swap_name), std::move(uuid)));
}

Task<> TableDemoter::unload_table(TableName swap_name, std::string uuid) {
  const auto slot = co_await unload_slots_.acquire(1);
  std::ignore = co_await retry_operation(
      context_.runtime, make_endless_retry("clickhouse_detach_failed"), [&]() -> Task<Status> {
        co_await context_.catalog.wait_until_connected();
        CO_RETURN_IF_ERROR(co_await context_.remove_swap_table(swap_name));
        // An earlier attempt, or the member's previous process, can have sent the DETACH.
        co_return co_await context_.wait_for_statements(
            fmt::format("{} AND arrayExists(name -> position(query, concat('.`', name, '` ')) > 0, "
                        "(SELECT groupArray(table) FROM system.detached_tables WHERE {} AND "
                        "toString(uuid) = {}))",
                        format_own_statement_condition("DETACH"), kAtomicDatabaseCondition,
                        quote_string(uuid)));
      });
  used_uuids_.erase(used_uuids_.find(uuid));
  const bool is_used = is_table_used(uuid);
  std::ignore = co_await context_.update_disk([&](TableSwaps& swaps) {
    swaps.remove_stub(swap_name);
    if (!is_used) swaps.release_table(uuid);
  });
  unloading_uuids_.erase(unloading_uuids_.find(uuid));
  ++unload_count_;
}

void TableDemoter::start_release(TableName name, std::string uuid, std::function<bool()> is_own) {
  unloading_uuids_.insert(uuid);
  context_.runtime.spawn(release_table(std::move(name), std::move(uuid), std::move(is_own)));
}

Task<> TableDemoter::release_table(TableName name, std::string uuid, std::function<bool()> is_own) {
  // The mount's feed can lag behind the agent's.
  while (!is_own()) {
    bool has_definition = false;
    std::ignore = co_await context_.update_disk(
        [&](TableSwaps& swaps) { has_definition = swaps.find_own_uuid(name) == uuid; });
    if (!has_definition) break;
    co_await context_.runtime.sleep_for(kPollInterval);
  }
  if (!is_table_used(uuid)) {
    std::ignore =
        co_await context_.update_disk([&](TableSwaps& swaps) { swaps.release_table(uuid); });
  }
  unloading_uuids_.erase(unloading_uuids_.find(uuid));
}

bool TableDemoter::is_table_used(const std::string& uuid) const {
  return used_uuids_.contains(uuid) ||
         std::ranges::any_of(tables_ | std::views::values,
                             [&](const Table& table) { return table.definition.uuid == uuid; });
}

}  // namespace blobpool::clickhouse
