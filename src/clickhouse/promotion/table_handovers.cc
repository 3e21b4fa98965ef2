#include "clickhouse/promotion/table_handovers.h"

#include "clickhouse/disk/table_swaps.h"

namespace blobpool::clickhouse {
namespace {

// The promotion continues afterwards, and the client repeats its request.
constexpr Duration kPromotionTimeout = 15s;
constexpr Duration kDemotionTimeout = 10s;
constexpr Duration kPollInterval = 5ms;

}  // namespace

void TableHandovers::start(Member& member) {
  member_ = &member;
  context_.runtime.spawn([this]() -> Task<> {
    std::ignore = co_await context_.update_disk(&TableSwaps::enable_retention);
  });
}

void TableHandovers::apply_transaction(const VisibleTransaction& transaction) {
  std::set<std::string> promoted_names;
  for (const VisibleChange& change : transaction) {
    const std::string& pool_table = change.part->get_table();
    const PartInfo& info = change.part->get_info();
    if (info.name == kDetachedFlagRef && tables_.contains(pool_table))
      tables_.at(pool_table).is_detached = !change.is_dropped;
    if (info.name != kDefinitionRef) continue;
    const std::optional<ClickHouseRef> ref = parse_clickhouse_ref(pool_table, info);
    if (!ref || change.is_dropped) {
      tables_.erase(pool_table);
      continue;
    }
    Table& table = tables_[pool_table];
    if (table.definition && !table.is_own && change.is_own) promoted_names.insert(pool_table);
    if (table.is_own && !change.is_own) {
      promoter_.cancel_table(table.name);
      demoter_.add_table(table.name, {table.definition, table.uuid});
    }
    table.name = {ref->database, ref->table};
    table.definition = change.part;
    table.uuid = ref->uuid;
    table.is_own = change.is_own;
  }
  if (promoted_names.empty()) return;
  for (const VisibleChange& change : transaction) {
    if (!promoted_names.contains(change.part->get_table())) continue;
    WallTime& modified_at = tables_.at(change.part->get_table()).modified_at;
    modified_at = std::max(modified_at, change.part->get_info().modified_at);
  }
  start_promotion({std::from_range, promoted_names});
}

void TableHandovers::start_promotion(const std::vector<std::string>& pool_tables) {
  std::vector<TablePromoter::PromotedTable> tables;
  for (const std::string& pool_table : pool_tables) {
    tables_.at(pool_table).is_promoted = true;
    tables.push_back(tables_.at(pool_table));
  }
  promoter_.start_promotion(*member_, std::move(tables));
}

Task<Result<bool>> TableHandovers::replace_writable_table(
    TableName name, TableDemoter::AttachFunction attach_replica) {
  if (!demoter_.has_table(name)) co_return false;
  while (promoter_.is_cancelling_table(name)) co_await context_.runtime.sleep_for(kPollInterval);
  co_return co_await demoter_.replace_table(std::move(name), std::move(attach_replica));
}

Task<Status> TableHandovers::wait_for_demotions() {
  const TimePoint deadline = context_.runtime.get_time() + kDemotionTimeout;
  while (!demoter_.is_idle() && context_.catalog.is_connected() &&
         context_.runtime.get_time() < deadline) {
    co_await context_.runtime.sleep_for(kPollInterval);
  }
  co_return Status();
}

Task<Result<bool>> TableHandovers::wait_for_promoted_tables(std::vector<std::string> pool_tables) {
  const TimePoint deadline = context_.runtime.get_time() + kPromotionTimeout;
  while (true) {
    Status status;
    // If the member has reloaded its state, the feed may never have shown a table as followed.
    std::vector<std::string> undetected_tables;
    for (const std::string& pool_table : pool_tables) {
      const auto table = tables_.find(pool_table);
      const bool is_own = table != tables_.end() && table->second.is_own;
      if (is_own && table->second.is_promoted) {
        if (status) status = promoter_.check_promoted(pool_table);
        continue;
      }
      if (is_own) undetected_tables.push_back(pool_table);
      status = make_error(ErrorCode::outcome_unknown, "the agent lacks table={}", pool_table);
    }
    start_promotion(undetected_tables);
    if (status || !context_.catalog.is_connected()) co_return status.has_value();
    if (context_.runtime.get_time() >= deadline) co_return std::unexpected(status.error());
    co_await context_.runtime.sleep_for(kPollInterval);
  }
}

}  // namespace blobpool::clickhouse
