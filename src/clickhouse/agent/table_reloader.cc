#include "clickhouse/agent/table_reloader.h"

#include <ranges>

#include "base/log.h"
#include "clickhouse/disk/table_swaps.h"
#include "clickhouse/disk/tables_in_doubt.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kPollInterval = 200ms;

}  // namespace

Task<> TableReloader::serve_tables() {
  while (true) {
    if (const Status status = co_await reload_tables(); !status && !status.error().is_transient())
      log_event(LogLevel::warning, "clickhouse_reload_failed", "{}", status.error());
    co_await context_.runtime.sleep_for(kPollInterval);
  }
}

std::optional<HealthProblem> TableReloader::find_problem() const {
  if (pool_tables_.empty()) return std::nullopt;
  return HealthProblem{Severity::warning, "clickhouse_table_in_doubt",
                       fmt::format("table={} refuses statements until it is reloaded, because an "
                                   "outage has interrupted a commit (table_count={})",
                                   *pool_tables_.begin(), pool_tables_.size())};
}

Task<Status> TableReloader::reload_tables() {
  CO_RETURN_IF_ERROR(co_await update_listing());
  if (pool_tables_.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await member_.wait_until_live(0s));
  if (!tables_in_doubt_.empty()) CO_RETURN_IF_ERROR(co_await synchronize_mount_());
  const auto settled_tables = tables_in_doubt_;
  CO_ASSIGN_OR_RETURN(Semaphore::Permit lock, co_await restorer_.acquire_lock());
  CO_RETURN_IF_ERROR(co_await end_reloads());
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
  CO_RETURN_IF_ERROR(co_await update_disk([&](TablesInDoubt& doubts) {
    tables = doubts.list_tables();
    reloads.insert_range(doubts.get_reloads() | std::views::keys);
  }));
  // The demotion of a table that has been handed over unloads it.
  std::erase_if(tables,
                [this](const auto& table) { return !handovers_.is_own_table(table.second); });
  tables_in_doubt_ = std::move(tables);
  std::erase_if(pool_tables_, std::bind_front(&TableReloader::is_promoted, this));
  pool_tables_.merge(reloads);
  pool_tables_.insert_range(tables_in_doubt_ | std::views::values);
  co_return Status();
}

Task<Status> TableReloader::update_disk(std::function<void(TablesInDoubt&)> function) {
  co_return co_await context_.update_disk(
      [&](TableSwaps& swaps) { function(swaps.get_tables_in_doubt()); });
}

}  // namespace blobpool::clickhouse
