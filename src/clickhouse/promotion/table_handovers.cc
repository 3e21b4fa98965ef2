#include "clickhouse/promotion/table_handovers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "base/log.h"
#include "blobpool/table_feed.h"
#include "clickhouse/disk/clickhouse_policy.h"
#include "clickhouse/disk/part_name.h"
#include "clickhouse/disk/statements/staging_name.h"
#include "clickhouse/disk/table_swaps.h"
#include "clickhouse/sql/view_links.h"

namespace blobpool::clickhouse {
namespace {

// The promotion continues afterwards, and the client repeats its request.
constexpr Duration kPromotionTimeout = 15s;
constexpr Duration kDemotionTimeout = 10s;
// After ClickHouse's start, the agent needs a moment to connect.
constexpr Duration kConnectionTimeout = 1s;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kListingInterval = 50ms;
constexpr Duration kPendingDropInterval = 1s;

std::unexpected<Error> make_unreachable_error() {
  return make_error(ErrorCode::storage_unavailable, "ClickHouse does not answer");
}

/// Whether `pool_table` has a name that CREATE OR REPLACE generates: `_tmp_replace_HASH_SUFFIX`.
bool is_replacement_table(std::string_view pool_table) {
  constexpr std::size_t kHashDigitCount = 16;
  std::string_view name = pool_table.substr(pool_table.find('.') + 1);
  return absl::ConsumePrefix(&name, kReplacementPrefix) && name.find('_') == kHashDigitCount &&
         std::ranges::all_of(name.substr(0, kHashDigitCount), absl::ascii_isxdigit);
}

Task<Result<std::optional<TableLimit>>> read_table_limit(Catalog& catalog) {
  CO_ASSIGN_OR_RETURN(const std::uint64_t max_table_count,
                      co_await catalog.fetch_number("SELECT value FROM system.server_settings "
                                                    "WHERE name = 'max_table_num_to_throw'"));
  if (max_table_count == 0) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const std::vector<TableName> names,
                      co_await catalog.list_tables(fmt::format(
                          "database NOT IN ('system', '{}') AND engine != 'Dictionary' AND NOT "
                          "endsWith(engine, 'View')",
                          kScratchDatabase)));
  TableLimit limit{max_table_count};
  for (const TableName& name : names) limit.attached_tables.insert(make_pool_table_name(name));
  co_return limit;
}

}  // namespace

Task<> TableHandovers::start(Member& member) {
  member_ = &member;
  std::ignore = co_await call_disk_policy(context_.host, [](ClickHousePolicy& policy) {
    policy.get_table_swaps().get_handovers().register_agent();
    policy.get_writer_checks().get_buffer_guards().start_updates();
  });
}

Task<Status> TableHandovers::inherit_handovers() {
  if (inherited_suspension_.is_ready()) co_return Status();
  PendingHandovers::Listing pending;
  CO_RETURN_IF_ERROR(co_await context_.update_disk(
      [&](TableSwaps& swaps) { pending = swaps.get_handovers().list_tables(); }));
  if (pending.has_unloaded_table) promoter_.invalidate_part_caches();
  if (!pending.is_empty()) {
    is_inheriting_ = true;
    const Status status = co_await unload_inherited_swap_tables();
    is_inheriting_ = false;
    CO_RETURN_IF_ERROR(status);
  }
  for (const std::shared_ptr<PartHandle>& definition : pending.demoted_definitions) {
    const auto ref = parse_clickhouse_ref(definition->get_table(), definition->get_info());
    if (!ref) continue;
    demoter_.add_table({ref->database, ref->table}, {definition, ref->uuid});
    publish_table_access({ref->database, ref->table});
  }
  std::erase_if(pending.promoted_tables,
                [this](const std::string& pool_table) { return !is_own_table(pool_table); });
  resume_promotion(pending.promoted_tables);
  inherited_suspension_.set_value(std::move(pending.frozen_tables));
  co_return Status();
}

Task<Status> TableHandovers::unload_inherited_swap_tables() {
  CO_ASSIGN_OR_RETURN(const auto swap_names, co_await context_.inherit_swap_tables());
  for (const TableName& name : swap_names) {
    CO_ASSIGN_OR_RETURN(std::string uuid, co_await context_.catalog.find_table_uuid(name));
    demoter_.start_unload(name, std::move(uuid));
  }
  co_return Status();
}

Task<std::set<std::string>> TableHandovers::wait_for_inherited_suspension() {
  co_await inherited_suspension_.wait();
  if (!inherited_suspension_.get_value().empty()) co_await context_.catalog.wait_until_connected();
  co_return inherited_suspension_.get_value();
}

void TableHandovers::apply_transaction(const VisibleTransaction& transaction) {
  std::set<std::string> promoted_names;
  for (const VisibleChange& change : transaction) {
    const std::string& pool_table = change.part->get_table();
    const PartInfo& info = change.part->get_info();
    if (info.name == kDetachedFlagRef && tables_.contains(pool_table))
      tables_.at(pool_table).is_detached = !change.is_dropped;
    if (parse_mutation_number(info.name) && tables_.contains(pool_table)) {
      auto& mutations = tables_.at(pool_table).mutations;
      mutations.erase(info.name);
      if (!change.is_dropped) mutations.emplace(info.name, change.part);
    }
    if (info.name != kDefinitionRef) continue;
    const std::optional<ClickHouseRef> ref = parse_clickhouse_ref(pool_table, info);
    if (!ref || change.is_dropped) {
      if (const auto entry = tables_.extract(pool_table)) publish_table_access(entry.mapped().name);
      continue;
    }
    Table& table = tables_[pool_table];
    if (table.definition && !table.is_own && change.is_own) promoted_names.insert(pool_table);
    if (table.is_own && !change.is_own) {
      promoter_.cancel_table(table.name);
      // A suspension has already passed the table to the demoter, and nothing replaces it twice.
      if (suspended_tables_.contains(pool_table)) {
        demoter_.start_release(table.name, table.uuid,
                               [this, pool_table] { return is_own_table(pool_table); });
      } else {
        demoter_.add_table(table.name, {table.definition, table.uuid});
      }
    }
    table.name = {ref->database, ref->table};
    table.definition = change.part;
    table.uuid = ref->uuid;
    table.is_own = change.is_own;
    publish_table_access(table.name);
    if (engine_ != nullptr && !table.is_own && table.name.table.starts_with(kInnerTablePrefix))
      context_.runtime.spawn(exclude_until_dropped(table.name));
  }
  if (promoted_names.empty()) return;
  for (const VisibleChange& change : transaction) {
    if (!promoted_names.contains(change.part->get_table())) continue;
    WallTime& modified_at = tables_.at(change.part->get_table()).modified_at;
    modified_at = std::max(modified_at, change.part->get_info().modified_at);
  }
  start_promotion({std::from_range, promoted_names});
  for (const std::string& pool_table : promoted_names | std::views::filter(is_replacement_table))
    context_.runtime.spawn(drop_replacement_table(pool_table));
}

Task<> TableHandovers::drop_replacement_table(std::string pool_table) {
  while (is_own_table(pool_table)) {
    // The DROP of a materialized view also needs its inner table.
    if (promoter_.is_idle() && find_writable_uuid(pool_table)) {
      const Status status = co_await context_.statements.drop_table(find_name(pool_table));
      if (status) break;
      if (!status.error().is_transient()) {
        log_event(LogLevel::warning, "clickhouse_drop_failed", "table={} error={}", pool_table,
                  status.error());
        break;
      }
    }
    co_await context_.runtime.sleep_for(kPendingDropInterval);
  }
}

void TableHandovers::publish_table_access(const TableName& name) const {
  if (engine_ == nullptr) return;
  const std::string pool_table = make_pool_table_name(name);
  engine_->set_table_writable(pool_table,
                              is_own_table(pool_table) || demoter_.is_table_writable(name));
}

Task<> TableHandovers::exclude_until_dropped(TableName name) {
  const std::string pool_table = make_pool_table_name(name);
  while (has_table(pool_table) && !is_own_table(pool_table)) {
    const std::string uuid = tables_.at(pool_table).uuid;
    bool is_pending = false;
    std::ignore = co_await call_disk_policy(context_.host, [&](ClickHousePolicy& policy) {
      const WriterChecks& checks = policy.get_writer_checks();
      is_pending = checks.has_pending_drop(uuid) ||
                   checks.has_pending_drop(name.table.substr(kInnerTablePrefix.size()));
    });
    if (!is_pending) break;
    engine_->set_table_excluded(pool_table, true);
    co_await context_.runtime.sleep_for(kPendingDropInterval);
  }
  engine_->set_table_excluded(pool_table, false);
}

void TableHandovers::start_promotion(const std::vector<std::string>& pool_tables) {
  std::vector<TablePromoter::PromotedTable> tables;
  for (const std::string& pool_table : pool_tables) {
    if (suspended_tables_.contains(pool_table)) continue;
    tables_.at(pool_table).is_promoted = true;
    tables.push_back(tables_.at(pool_table));
  }
  promoter_.start_promotion(*member_, std::move(tables));
}

void TableHandovers::resume_promotion(const std::vector<std::string>& pool_tables) {
  for (const std::string& pool_table : pool_tables) {
    tables_.at(pool_table).is_resumed = true;
    promoter_.cancel_table(tables_.at(pool_table).name);
  }
  start_promotion(pool_tables);
}

Task<Status> TableHandovers::add_demoted_table(TableName name, std::string uuid) {
  bool is_own = false;
  CO_RETURN_IF_ERROR(co_await context_.update_disk(
      [&](TableSwaps& swaps) { is_own = !swaps.find_own_uuid(name).empty(); }));
  const auto table = tables_.find(make_pool_table_name(name));
  if (is_own || table == tables_.end() || table->second.is_own)
    co_return make_error(ErrorCode::overloaded, "the mount has not applied its handover yet");
  demoter_.add_table(name, {table->second.definition, std::move(uuid)});
  co_return Status();
}

Task<Status> TableHandovers::set_table_read_only(TableName name) {
  if (!demoter_.has_table(name) || is_own_table(make_pool_table_name(name)) ||
      promoter_.is_cancelling_table(name)) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await demoter_.set_table_read_only(name));
  publish_table_access(name);
  co_return Status();
}

Task<Result<bool>> TableHandovers::replace_writable_table(
    TableName name, TableDemoter::AttachFunction attach_replica) {
  if (!demoter_.has_table(name)) co_return false;
  while (promoter_.is_cancelling_table(name)) co_await context_.runtime.sleep_for(kPollInterval);
  const Result<bool> is_replaced = co_await demoter_.replace_table(name, std::move(attach_replica));
  publish_table_access(name);
  co_return is_replaced;
}

Task<Status> TableHandovers::drop_unused_database(std::string database) {
  bool is_unused = false;
  CO_RETURN_IF_ERROR(co_await context_.update_disk(
      [&](TableSwaps& swaps) { is_unused = swaps.begin_database_drop(database); }));
  if (!is_unused) {
    context_.catalog.release_database(database);
    co_return Status();
  }
  // A promotion that starts now waits in Catalog::create_database().
  const Status status = co_await context_.catalog.drop_unused_database(database);
  CO_RETURN_IF_ERROR(co_await context_.update_disk(&TableSwaps::end_database_drop));
  co_return status;
}

Result<std::string> TableHandovers::find_writable_uuid(const std::string& pool_table) const {
  const auto entry = tables_.find(pool_table);
  if (entry == tables_.end() || !entry->second.is_own)
    return make_error(ErrorCode::not_mounted, "this member does not write the table");
  const Table& table = entry->second;
  if (!inherited_suspension_.is_ready() || table.is_detached || is_demoted(table.name) ||
      is_suspending(pool_table) || !promoter_.check_promoted(pool_table)) {
    return make_error(ErrorCode::not_mounted, "ClickHouse has not attached the table as writable");
  }
  return table.uuid;
}

Task<Status> TableHandovers::wait_for_demotions() {
  const TimePoint deadline = context_.runtime.get_time() + kDemotionTimeout;
  while ((context_.catalog.is_connected() ? !demoter_.is_idle() : !has_tried_connection_) &&
         context_.runtime.get_time() < deadline) {
    co_await context_.runtime.sleep_for(kPollInterval);
  }
  co_return Status();
}

Task<Result<std::optional<TableLimit>>> TableHandovers::fetch_table_limit() {
  if (!context_.catalog.is_connected()) co_return std::nullopt;
  const Future<std::optional<TableLimit>> limit(context_.runtime);
  context_.runtime.spawn([this, limit]() -> Task<> {
    limit.set_value((co_await read_table_limit(context_.catalog)).value_or(std::nullopt));
  });
  if (!co_await limit.wait(context_.runtime.get_time() + kQueryRunnerTimeout))
    co_return std::nullopt;
  co_return limit.get_value();
}

Task<Result<bool>> TableHandovers::wait_for_promoted_tables(std::vector<std::string> pool_tables) {
  const TimePoint deadline = context_.runtime.get_time() + kPromotionTimeout;
  TimePoint connection_deadline = context_.runtime.get_time() + kConnectionTimeout;
  // drop_replacement_table() may already have removed them.
  std::erase_if(pool_tables, is_replacement_table);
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
    if (status) break;
    if (is_inheriting_) connection_deadline = deadline;
    if (!context_.catalog.is_connected() && context_.runtime.get_time() >= connection_deadline)
      co_return false;
    if (context_.runtime.get_time() >= deadline) co_return std::unexpected(status.error());
    co_await context_.runtime.sleep_for(kPollInterval);
  }
  co_await wait_for_replaced_tables(deadline);
  co_return true;
}

// A replaced dictionary would fail the DROP of its source, and a guard a query of a Merge table.
Task<> TableHandovers::wait_for_replaced_tables(TimePoint deadline) {
  const std::string condition = fmt::format(
      "if(database = '{}', notEmpty(loading_dependencies_table), startsWith(name, '{}'))",
      kScratchDatabase, kSwapPrefix);
  while (context_.catalog.is_connected() && context_.runtime.get_time() < deadline) {
    const auto names = co_await context_.catalog.list_tables(condition);
    if (!names || names->empty()) break;
    co_await context_.runtime.sleep_for(kListingInterval);
  }
}

Task<Status> TableHandovers::add_view_tables(std::set<std::string>& pool_tables) {
  for (const auto& [pool_table, table] : tables_) {
    const TableName inner_table{table.name.database,
                                fmt::format("{}{}", kInnerTablePrefix, table.uuid)};
    if (pool_tables.contains(make_pool_table_name(inner_table))) pool_tables.insert(pool_table);
  }
  for (const std::string& pool_table : auto(pool_tables)) {
    if (!tables_.contains(pool_table)) continue;
    CO_ASSIGN_OR_RETURN(const Bytes text,
                        co_await filesystem::read_file_ref(tables_.at(pool_table).definition));
    const std::optional<ViewLinks> links = parse_view_links(text.get_view(), "");
    const std::string source = links && links->source ? make_pool_table_name(*links->source) : "";
    if (!tables_.contains(source)) continue;
    CO_ASSIGN_OR_RETURN(const Bytes source_text,
                        co_await filesystem::read_file_ref(tables_.at(source).definition));
    // Any other source gets an insert guard, which its EXCHANGE would disable for a moment.
    if (classify_followed_source(source_text.get_view()) == SourceKind::read_only)
      pool_tables.insert(source);
  }
  co_return Status();
}

Task<Status> TableHandovers::add_disconnected_views(std::set<std::string>& pool_tables) {
  std::map<TableName, std::set<TableName>> views_by_source;
  for (const auto& [pool_table, table] : auto(tables_)) {
    if (!table.is_own || pool_tables.contains(pool_table)) continue;
    const Result<Bytes> text = co_await filesystem::read_file_ref(table.definition);
    if (!text && text.error().is_transient()) co_return std::unexpected(text.error());
    const auto links = parse_view_links(text ? text->get_view() : "", table.name.database);
    if (links && links->source && pool_tables.contains(make_pool_table_name(*links->source)))
      views_by_source[*links->source].insert(table.name);
  }
  for (const auto& [source, views] : views_by_source) {
    CO_ASSIGN_OR_RETURN(const auto names,
                        co_await context_.catalog.list_views_not_on_table(source));
    for (const TableName& name : names) {
      if (views.contains(name)) pool_tables.insert(make_pool_table_name(name));
    }
  }
  co_return Status();
}

// The agent's own feed can lag behind the member.
Task<Result<VisibleTransaction>> TableHandovers::list_own_refs(
    const std::set<std::string>& pool_tables) {
  CO_ASSIGN_OR_RETURN(const auto feed, co_await member_->open_table_feed());
  CO_ASSIGN_OR_RETURN(auto transactions, co_await feed->read_transactions(0s));
  std::erase_if(transactions.front(), [&](const VisibleChange& change) {
    return !change.is_own || !pool_tables.contains(change.part->get_table());
  });
  co_return std::move(transactions.front());
}

Task<Status> TableHandovers::freeze_tables(std::set<std::string>& pool_tables,
                                           MountSynchronizer synchronize_mount) {
  const TimePoint deadline = context_.runtime.get_time() + kDemotionTimeout;
  while (!context_.catalog.is_connected()) {
    if (context_.runtime.get_time() >= deadline) co_return make_unreachable_error();
    co_await context_.runtime.sleep_for(kPollInterval);
  }
  CO_RETURN_IF_ERROR(co_await add_disconnected_views(pool_tables));
  CO_RETURN_IF_ERROR(co_await add_view_tables(pool_tables));
  CO_RETURN_IF_ERROR(co_await context_.update_disk([&](TableSwaps& swaps) {
    for (const std::string& pool_table : pool_tables)
      swaps.get_handovers().set_name_suspended(pool_table, true);
  }));
  CO_RETURN_IF_ERROR(co_await synchronize_mount());
  co_return co_await context_.update_disk([&](TableSwaps& swaps) {
    for (const std::string& pool_table : pool_tables)
      swaps.get_handovers().freeze_table(pool_table);
  });
}

Task<Status> TableHandovers::suspend_tables(std::set<std::string>& pool_tables,
                                            MountSynchronizer synchronize_mount) {
  Status status = co_await freeze_tables(pool_tables, synchronize_mount);
  if (status) status = co_await synchronize_mount();
  if (status) status = co_await demote_frozen_tables(pool_tables);
  CO_RETURN_IF_ERROR(co_await context_.update_disk(
      [](TableSwaps& swaps) { swaps.get_handovers().unfreeze_tables(); }));
  co_return status;
}

Task<Status> TableHandovers::demote_frozen_tables(const std::set<std::string>& pool_tables) {
  CO_ASSIGN_OR_RETURN(const VisibleTransaction own_refs, co_await list_own_refs(pool_tables));
  VisibleTransaction followed_refs = own_refs;
  // A frozen table publishes no part, so its replica must not wait for that.
  std::erase_if(followed_refs, [](const VisibleChange& change) {
    return StagingName::parse(change.part->get_info().name).origin != PartOrigin::unknown;
  });
  std::map<TableName, std::string> uuids;
  for (VisibleChange& change : followed_refs) {
    change.is_own = false;
    const auto ref = parse_clickhouse_ref(change.part->get_table(), change.part->get_info());
    if (!ref || change.part->get_info().name != kDefinitionRef) continue;
    const TableName name{ref->database, ref->table};
    uuids[name] = ref->uuid;
    promoter_.cancel_table(name);
    demoter_.add_table(name, {change.part, ref->uuid});
  }
  suspending_tables_ = pool_tables;
  suspended_tables_.insert_range(pool_tables);
  update_replicas_(followed_refs);
  Status status;
  const auto is_loaded = [this](const auto& entry) {
    return demoter_.has_table(entry.first) || demoter_.is_unloading(entry.second);
  };
  while (status && std::ranges::any_of(uuids, is_loaded)) {
    co_await context_.runtime.sleep_for(kPollInterval);
    status = co_await member_->wait_until_live(0s);
    if (!context_.catalog.is_connected()) status = make_unreachable_error();
  }
  suspending_tables_.clear();
  // A table that has been handed over meanwhile keeps its replica.
  VisibleTransaction resumed_refs = own_refs;
  std::erase_if(resumed_refs, [this](const VisibleChange& change) {
    const auto table = tables_.find(change.part->get_table());
    return table != tables_.end() && !table->second.is_own;
  });
  update_replicas_(resumed_refs);
  co_return status;
}

Task<Result<std::vector<std::string>>> TableHandovers::resume_tables(
    std::set<std::string> pool_tables) {
  CO_RETURN_IF_ERROR(co_await context_.update_disk([&](TableSwaps& swaps) {
    for (const std::string& pool_table : pool_tables) swaps.end_suspension(pool_table);
  }));
  CO_ASSIGN_OR_RETURN(const VisibleTransaction own_refs, co_await list_own_refs(pool_tables));
  std::vector<std::string> names;
  for (const VisibleChange& change : own_refs) {
    if (!parse_table_id(change.part->get_table(), change.part->get_info()).is_definition) continue;
    tables_.erase(names.emplace_back(change.part->get_table()));
  }
  for (const std::string& pool_table : pool_tables) suspended_tables_.erase(pool_table);
  apply_transaction(own_refs);
  resume_promotion(names);
  co_return names;
}

}  // namespace blobpool::clickhouse
