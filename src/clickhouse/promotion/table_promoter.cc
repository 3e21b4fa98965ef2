#include "clickhouse/promotion/table_promoter.h"

#include <absl/strings/str_replace.h>

#include <ranges>

#include "base/log.h"
#include "base/retry.h"
#include "clickhouse/disk/table_swaps.h"
#include "clickhouse/promotion/full_attach.h"
#include "clickhouse/promotion/read_dependencies.h"
#include "clickhouse/sql/view_links.h"

namespace blobpool::clickhouse {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kReplicaTimeout = 1s;
// Then the stored definition is attached, which makes the name absent for a moment.
constexpr int kMaxAlterFailureCount = 8;
constexpr std::string_view kPermissiveAlterSettings =
    " SETTINGS allow_suspicious_ttl_expressions = 1, allow_suspicious_indices = 1, "
    "allow_suspicious_primary_key = 1";

/// EXCHANGE removes a table's view dependencies, and adds them again only after the new table is
/// visible. An INSERT reads the constraints before the views, so it cannot miss both.
Result<std::string> add_constraint(std::string text) {
  ASSIGN_OR_RETURN(const DefinitionSyntax syntax, DefinitionSyntax::parse(text));
  const std::string_view columns = syntax.clauses.front().front();
  text.insert(&columns.back() - text.data(),
              fmt::format(", CONSTRAINT {0} CHECK ignore('{0}')", kPromotionConstraint));
  return text;
}

/// What keeps a view's source from accepting an INSERT before the view is attached.
enum class InsertBarrier : std::uint8_t {
  /// kPromotionConstraint, which only a MergeTree table can drop.
  constraint,
  /// The mount refuses the sizes file of a Log table.
  mount,
  /// The follower's table is detached last, so the name is absent for a moment.
  follower_table,
  /// The table refuses or forwards inserts, as the follower's does.
  none,
};

/// Such a table also refuses the ALTER that drops a constraint.
bool is_read_only_table(const DefinitionSyntax& syntax) {
  return std::ranges::any_of(syntax.settings, [](const DefinitionSyntax::Setting& setting) {
    return setting.name == "table_readonly" && (setting.value == "1" || setting.value == "true");
  });
}

InsertBarrier select_insert_barrier(std::string_view text) {
  const Result<DefinitionSyntax> syntax = DefinitionSyntax::parse(text);
  if (!syntax || syntax->engine == "Null" || syntax->engine == "Set" || syntax->engine == "Join" ||
      syntax->engine == "Distributed")
    return InsertBarrier::follower_table;
  const TableKind kind = classify_definition(*syntax).kind;
  if (kind == TableKind::merge_tree)
    return is_read_only_table(*syntax) ? InsertBarrier::none : InsertBarrier::constraint;
  return kind == TableKind::file_table ? InsertBarrier::mount : InsertBarrier::none;
}

}  // namespace

void TablePromoter::start_promotion(Member& member, std::vector<PromotedTable> tables) {
  member_ = &member;
  Tables new_tables;
  for (PromotedTable& table : tables) {
    const std::string pool_table = make_pool_table_name(table.name);
    if (table.is_resumed) invalidate_part_caches();
    tables_[pool_table] = new_tables[pool_table] =
        std::make_shared<Table>(std::move(table), context_.runtime.get_time());
  }
  if (new_tables.empty()) return;
  ++running_promotion_count_;
  context_.runtime.spawn(promote_tables(std::move(new_tables)));
}

void TablePromoter::cancel_table(const TableName& name) {
  const auto entry = tables_.extract(make_pool_table_name(name));
  if (!entry) return;
  entry.mapped()->is_cancelled = true;
  cancelled_names_.insert(name);
}

std::vector<std::string> TablePromoter::list_resumed_tables() const {
  std::vector<std::string> pool_tables;
  for (const auto& [pool_table, table] : tables_) {
    if (table->is_resumed) pool_tables.push_back(pool_table);
  }
  return pool_tables;
}

Status TablePromoter::check_promoted(const std::string& pool_table) const {
  const auto entry = tables_.find(pool_table);
  if (entry == tables_.end()) return {};
  const std::optional<Error>& error = entry->second->error;
  return make_error(ErrorCode::outcome_unknown,
                    "table={} is promoted, but not yet writable in ClickHouse: {}", pool_table,
                    error ? error->message : "a statement is pending");
}

std::optional<HealthProblem> TablePromoter::find_problem(Duration max_age) const {
  std::optional<HealthProblem> problem;
  for (const auto& [pool_table, table] : tables_) {
    if (context_.runtime.get_time() <= table->start_time + max_age) continue;
    problem = {Severity::critical, "clickhouse_promotion_pending",
               check_promoted(pool_table).error().message};
    if (table->error) break;
  }
  return problem ? problem : merge_stops_.find_problem();
}

void TablePromoter::add_dependencies(const Tables& tables) {
  std::map<TableName, std::string> texts;
  for (const TablePointer& table : tables | std::views::values) {
    texts[table->name] = table->text;
    if (const auto links = parse_view_links(table->text, table->name.database))
      texts[table->name] += format_as(links->target);
  }
  const ReadDependencies definition_dependencies = find_read_dependencies(texts);
  for (const TablePointer& table : tables | std::views::values)
    texts[table->name] += "\n" + table->mutation_text;
  const ReadDependencies all_dependencies = find_read_dependencies(texts);
  for (const auto& [name, dependencies] : all_dependencies) {
    Table& table = *tables.at(make_pool_table_name(name));
    for (const TableName& other : dependencies) {
      // Within a cycle, a dictionary still follows its source, whose rows it keeps.
      const bool is_ordered = !all_dependencies.at(other).contains(name) ||
                              (definition_dependencies.at(name).contains(other) &&
                               !definition_dependencies.at(other).contains(name));
      if (is_ordered) {
        table.dependencies.push_back(tables.at(make_pool_table_name(other)));
      } else if (classify_definition(table.text).kind == TableKind::merge_tree) {
        table.cyclic_dependencies.push_back(tables.at(make_pool_table_name(other)));
        table.are_merges_blocked = true;
      }
    }
  }
}

Task<> TablePromoter::promote_tables(Tables tables) {
  ViewGraph graph;
  for (const auto& [pool_table, table] : tables) {
    std::optional<Semaphore::Permit> slot;
    co_await run_step(&TablePromoter::read_definition, *table, slot);
    if (!table->is_detached) graph.add_definition(pool_table, table->text);
  }
  const auto attached_views =
      co_await retry_operation(context_.runtime, make_endless_retry("clickhouse_promotion_delayed"),
                               [&]() -> Task<Result<std::vector<Catalog::ViewDependency>>> {
                                 co_await catalog_.wait_until_connected();
                                 co_return co_await catalog_.list_views_on_followed_tables();
                               });
  for (const Catalog::ViewDependency& dependency : *attached_views) {
    const auto source = tables.find(make_pool_table_name(dependency.source));
    if (source != tables.end()) source->second->has_attached_view = true;
  }
  add_dependencies(tables);
  auto names = tables | std::views::keys | std::ranges::to<std::vector>();
  std::ranges::stable_sort(names, std::greater(),
                           [&](const std::string& name) { return tables.at(name)->modified_at; });
  std::vector<std::set<std::string>> groups;
  std::set<std::string> grouped_names;
  for (const std::string& name : names) {
    if (!grouped_names.contains(name))
      grouped_names.insert_range(groups.emplace_back(graph.list_connected_tables({name})));
  }
  // A refreshable view runs its query when it is attached, and may read any table.
  const auto is_refreshable = [&](const std::string& name) {
    return graph.get_views().contains(name) && !graph.get_views().at(name).refresh_table.empty();
  };
  std::vector<std::string> earlier_names;
  for (const std::set<std::string>& group : groups) {
    if (std::ranges::none_of(group, is_refreshable)) earlier_names.append_range(group);
  }
  // A group that waits for a table of such a view's group cannot precede it.
  const std::set<std::string> plain_names(std::from_range, earlier_names);
  const auto is_awaited = [&](const std::string& name) {
    return std::ranges::any_of(plain_names, [&](const std::string& other) {
      return tables.contains(name) && tables.contains(other) &&
             (std::ranges::contains(tables.at(other)->dependencies, tables.at(name)) ||
              std::ranges::contains(tables.at(other)->cyclic_dependencies, tables.at(name)));
    });
  };
  const auto is_loading = [&](const std::string& name) {
    const auto entry = tables_.find(name);
    if (entry == tables_.end() || !tables.contains(name) || entry->second != tables.at(name))
      return false;
    const std::optional<Error>& error = entry->second->error;
    return !error || error->is_transient();
  };
  const auto is_cancelled = [&](const std::string& name) {
    return tables.contains(name) && tables.at(name)->is_cancelled;
  };
  const auto promote_in_order = [&](std::size_t index) -> Task<Status> {
    const bool is_last = std::ranges::any_of(groups[index], is_refreshable) &&
                         std::ranges::none_of(groups[index], is_awaited);
    while (is_last && std::ranges::none_of(groups[index], is_cancelled) &&
           std::ranges::any_of(earlier_names, is_loading))
      co_await context_.runtime.sleep_for(kPollInterval);
    co_await promote_group(graph, tables, groups[index]);
    co_return Status();
  };
  std::ignore =
      co_await run_in_parallel(context_.runtime, groups.size(), groups.size(), promote_in_order);
  --running_promotion_count_;
}

Task<> TablePromoter::promote_group(const ViewGraph& graph, const Tables& tables,
                                    std::set<std::string> group) {
  std::erase_if(group, [&](const std::string& name) { return !tables.contains(name); });
  const std::vector<std::string> names = graph.sort_targets_first(group);
  std::vector<Table*> independent_tables;
  std::vector<Table*> dependent_tables;
  std::vector<std::pair<Step, Table*>> view_steps;
  std::vector<std::pair<Step, Table*>> source_steps;
  for (const std::string& name : names) {
    Table& table = *tables.at(name);
    const bool is_source = (graph.has_dependent_view(name) || graph.has_view_on_alias(name) ||
                            table.has_attached_view || table.was_constrained) &&
                           !table.is_detached;
    const InsertBarrier barrier =
        is_source ? select_insert_barrier(table.text) : InsertBarrier::none;
    table.is_constrained = barrier == InsertBarrier::constraint || barrier == InsertBarrier::mount;
    table.is_readable = true;
    if (graph.get_views().contains(name)) {
      view_steps.emplace_back(&TablePromoter::exchange_table, &table);
      view_steps.emplace_back(&TablePromoter::release_view_source, &table);
    } else if (table.is_detached || barrier == InsertBarrier::follower_table) {
      source_steps.emplace_back(&TablePromoter::attach_table, &table);
    } else {
      table.is_readable = false;
      (table.dependencies.empty() ? independent_tables : dependent_tables).push_back(&table);
      if (!table.is_constrained) continue;
      // Such an INSERT reads the views before it reaches the barrier.
      if (barrier == InsertBarrier::mount || graph.has_view_on_alias(name))
        source_steps.emplace_back(&TablePromoter::check_earlier_inserts, &table);
      source_steps.emplace_back(&TablePromoter::drop_constraint, &table);
    }
  }
  std::optional<Semaphore::Permit> slot;
  for (Table* table : independent_tables) {
    co_await run_step(&TablePromoter::exchange_table, *table, slot);
    table->is_readable = true;
  }
  // Concurrently, because any fixed order could deadlock with that of another group.
  const auto exchange_dependent_table = [&](std::size_t index) -> Task<Status> {
    Table& table = *dependent_tables[index];
    std::optional<Semaphore::Permit> own_slot = std::exchange(slot, std::nullopt);
    co_await wait_for_dependencies(table, own_slot);
    co_await run_step(&TablePromoter::exchange_table, table, own_slot);
    table.is_readable = true;
    co_return Status();
  };
  if (const std::size_t count = dependent_tables.size(); count > 0)
    std::ignore =
        co_await run_in_parallel(context_.runtime, count, count, exchange_dependent_table);
  // No table is exchanged after a view that reads it, because that can move the view to another.
  view_steps.append_range(source_steps);
  for (const auto& [step, table] : view_steps) {
    co_await wait_for_dependencies(*table, slot);
    co_await run_step(step, *table, slot);
  }
  // The stop of a materialized view applies to its inner table, so it precedes each unblocking.
  for (const std::string& name : names) {
    if (Table& table = *tables.at(name); !table.are_merges_blocked)
      co_await run_step(&TablePromoter::replay_merge_stops, table, slot);
  }
  for (const std::string& name : names) {
    Table& table = *tables.at(name);
    if (!table.are_merges_blocked) continue;
    co_await wait_for_dependencies(table, slot, /*includes_cycles=*/true);
    co_await run_step(&TablePromoter::unblock_merges, table, slot);
  }
  slot.reset();
  for (const std::string& name : names) co_await finish_table(tables.at(name));
}

Task<> TablePromoter::run_step(Step step, Table& table, std::optional<Semaphore::Permit>& slot) {
  Backoff backoff(context_.runtime, kPollInterval, 1s);
  while (!table.is_cancelled) {
    if (!slot) slot = co_await step_slots_.acquire(1);
    co_await catalog_.wait_until_connected();
    const Status status = co_await (this->*step)(table);
    if (status) break;
    if (!table.error || table.error->code != status.error().code) {
      log_event(status.error().is_transient() ? LogLevel::info : LogLevel::warning,
                "clickhouse_promotion_delayed", "table={} error={}", table.name, status.error());
    }
    table.error = status.error();
    if (has_server_error(status, ServerError::too_many_tables))
      std::ignore = co_await drop_follower_table(table);
    // A user has dropped the database, so the next attempt must create it.
    if (has_server_error(status, ServerError::unknown_database))
      catalog_.release_database(table.name.database);
    slot.reset();
    co_await backoff.wait();
  }
  table.error.reset();
}

Task<> TablePromoter::wait_for_dependencies(const Table& table,
                                            std::optional<Semaphore::Permit>& slot,
                                            bool includes_cycles) {
  const auto are_readable = [](const auto& tables) {
    return std::ranges::all_of(tables, &Table::is_readable);
  };
  while (!table.is_cancelled && (!are_readable(table.dependencies) ||
                                 (includes_cycles && !are_readable(table.cyclic_dependencies)))) {
    slot.reset();
    co_await context_.runtime.sleep_for(kPollInterval);
  }
}

Task<> TablePromoter::finish_table(TablePointer table) {
  std::ignore = co_await context_.update_disk(
      [&](TableSwaps& swaps) { swaps.set_name_locked(table->name, false); });
  // The tables of a cycle own each other.
  table->cyclic_dependencies.clear();
  const bool is_cancelled = table->is_cancelled;
  if (!is_cancelled) tables_.erase(make_pool_table_name(table->name));
  std::ignore = co_await retry_operation(
      context_.runtime, make_endless_retry("clickhouse_detach_failed"), [&]() -> Task<Status> {
        co_await catalog_.wait_until_connected();
        co_return co_await remove_swap_table(*table);
      });
  context_.views.retire_view(table->view_uuid);
  if (is_cancelled) cancelled_names_.erase(cancelled_names_.find(table->name));
}

Task<Status> TablePromoter::read_definition(Table& table) {
  CO_ASSIGN_OR_RETURN(const Bytes text, co_await filesystem::read_file_ref(table.definition));
  table.text = qualify_alias_target(std::string(text.get_view()), table.name.database);
  table.swap_name = context_.make_swap_name(table.name, table.text);
  table.mutation_text.clear();
  for (const auto& mutation : table.mutations | std::views::values) {
    const Result<Bytes> commands = co_await filesystem::read_file_ref(mutation);
    if (!commands && commands.error().is_transient()) co_return std::unexpected(commands.error());
    if (commands) table.mutation_text += commands->get_view();
  }
  if (table.is_resumed) {
    CO_ASSIGN_OR_RETURN(table.has_attached_view, co_await catalog_.has_dependent_view(table.name));
    CO_RETURN_IF_ERROR(co_await context_.update_disk([&](TableSwaps& swaps) {
      const std::string uuid = swaps.find_own_uuid(table.name);
      table.was_constrained = swaps.is_constrained(uuid);
      table.are_merges_blocked = swaps.are_merges_blocked(uuid) || has_merge_tree_ttl(table.text);
    }));
  }
  co_return Status();
}

Task<Status> TablePromoter::add_database(std::string database) {
  const auto lock = co_await setup_mutex_.acquire(1);
  CO_RETURN_IF_ERROR(co_await catalog_.create_database(std::string(kScratchDatabase)));
  Status status = co_await catalog_.create_database(database);
  if (status || status.error().is_transient()) co_return status;
  // No follower's table has needed the database, so only the mount has it. It is attached without
  // its tables, which must be loaded in order.
  std::string uuid;
  const auto set_listed = [&](bool are_listed) {
    return context_.update_disk([&, are_listed](TableSwaps& swaps) {
      uuid = swaps.set_definitions_listed(database, are_listed);
    });
  };
  CO_RETURN_IF_ERROR(co_await set_listed(false));
  status = co_await context_.statements.reserve_uuid(uuid);
  if (status)
    status = co_await context_.statements.run_command("ATTACH DATABASE IF NOT EXISTS " +
                                                      quote_identifier(database));
  CO_RETURN_IF_ERROR(co_await set_listed(true));
  co_return status;
}

Task<Result<bool>> TablePromoter::prepare_load(Table& table) {
  // The table becomes writable once the mount has published the old writer's last inserts.
  while (true) {
    CO_ASSIGN_OR_RETURN(const TableAccess access,
                        co_await member_->get_table_access(table.definition->get_table()));
    if (table.is_cancelled) co_return false;
    // A busy table would lose its turn for the last step of its replica.
    const bool awaits_replica = is_replica_updating_(table.name) &&
                                context_.runtime.get_time() < table.start_time + kReplicaTimeout;
    if (access.is_writable && !awaits_replica) break;
    co_await context_.runtime.sleep_for(kPollInterval);
  }
  CO_RETURN_IF_ERROR(co_await context_.update_disk([&](TableSwaps& swaps) {
    swaps.set_name_locked(table.name, true);
    table.uuid = swaps.find_own_uuid(table.name);
  }));
  if (is_replica_updating_(table.name) || is_cancelling_table(table.name) ||
      demoter_.is_unloading(table.uuid)) {
    co_return make_error(ErrorCode::overloaded,
                         "a query or a statement still uses its previous instance");
  }
  if (!table.uuid.empty()) CO_RETURN_IF_ERROR(co_await add_database(table.name.database));
  const auto slot = co_await preparation_slots_.acquire(1);
  CO_ASSIGN_OR_RETURN(const std::string current_uuid,
                      co_await catalog_.find_table_uuid(table.name));
  if (table.uuid.empty() || current_uuid == table.uuid) co_return false;
  if (!current_uuid.empty() && !is_local_uuid(current_uuid)) {
    co_return make_error(ErrorCode::conflict, "ClickHouse has its own table of this name: uuid={}",
                         current_uuid);
  }
  table.view_uuid = current_uuid;
  context_.views.retain_view(current_uuid);
  // An earlier attempt can have attached the table under its swap name.
  if (table.reserved_uuid != table.uuid) {
    CO_RETURN_IF_ERROR(co_await context_.update_disk(
        [&](TableSwaps& swaps) { swaps.prepare_table_load(table.uuid); }));
    CO_RETURN_IF_ERROR(co_await context_.statements.reserve_uuid(table.uuid));
  }
  table.reserved_uuid = table.uuid;
  const auto lock = co_await setup_mutex_.acquire(1);
  if (const std::uint64_t count = demoter_.get_unload_count(); count != unload_count_) {
    CO_RETURN_IF_ERROR(co_await context_.statements.drop_part_caches());
    unload_count_ = count;
  }
  co_return true;
}

Task<Status> TablePromoter::exchange_table(Table& table) {
  const TimePoint start_time = context_.runtime.get_time();
  CO_ASSIGN_OR_RETURN(const bool needs_load, co_await prepare_load(table));
  if (!needs_load) co_return Status();
  if (table.are_merges_blocked) {
    CO_RETURN_IF_ERROR(co_await context_.update_disk(
        [&](TableSwaps& swaps) { swaps.set_merges_blocked(table.uuid, true); }));
  }
  const bool needs_definition = needs_attach_with_definition(table.text);
  if (needs_definition && table.view_uuid.empty()) {
    CO_ASSIGN_OR_RETURN(table.view_uuid, co_await attach_mask(context_, table.name));
    context_.views.retain_view(table.view_uuid);
  }
  if (table.view_uuid.empty() && !table.is_constrained)
    co_return co_await context_.statements.attach_table(table.name);
  // Without a follower's table, drop_constraint() attaches a source.
  if (table.view_uuid.empty()) co_return Status();
  std::string text =
      absl::StrReplaceAll(table.text, {{classify_definition(table.text).uuid, table.uuid}});
  if (table.is_constrained) {
    if (select_insert_barrier(text) == InsertBarrier::constraint) {
      CO_ASSIGN_OR_RETURN(text, add_constraint(text));
    }
    CO_RETURN_IF_ERROR(co_await context_.update_disk(
        [&](TableSwaps& swaps) { swaps.set_constrained(table.uuid, true); }));
  }
  CO_RETURN_IF_ERROR(co_await context_.add_guard(table.swap_name, table.text));
  if (needs_definition)
    CO_RETURN_IF_ERROR(co_await attach_with_definition(context_, table.swap_name, text));
  CO_RETURN_IF_ERROR(co_await context_.add_stub(table.swap_name, std::move(text)));
  CO_RETURN_IF_ERROR(co_await context_.statements.attach_table(table.swap_name));
  co_return co_await catalog_.exchange_tables(table.name, table.swap_name, start_time);
}

Task<Status> TablePromoter::drop_follower_table(Table& table) {
  const TableKind kind = classify_definition(table.text).kind;
  CO_ASSIGN_OR_RETURN(const std::string uuid, co_await catalog_.find_table_uuid(table.name));
  if (kind == TableKind::view || kind == TableKind::dictionary || !is_local_uuid(uuid) ||
      is_placeholder_uuid(uuid)) {
    co_return Status();
  }
  const TimePoint start_time = context_.runtime.get_time();
  const std::string placeholder_uuid =
      generate_local_uuid(context_.runtime.get_random())
          .replace(0, kPlaceholderUuidPrefix.size(), kPlaceholderUuidPrefix);
  const TableName swap_name = context_.make_swap_name(table.name, table.text);
  CO_RETURN_IF_ERROR(co_await context_.statements.reserve_uuid(placeholder_uuid));
  CO_RETURN_IF_ERROR(co_await context_.add_stub(
      swap_name,
      fmt::format("ATTACH VIEW _ UUID '{}'\n(`table_is_loading` UInt8)\nAS SELECT 1 WHERE ({})\n",
                  placeholder_uuid, kPlaceholderQuery)));
  Status status = co_await context_.statements.attach_table(swap_name);
  if (status) status = co_await catalog_.exchange_tables(table.name, swap_name, start_time);
  if (!status && co_await catalog_.find_table_uuid(swap_name) == placeholder_uuid)
    std::ignore = co_await context_.statements.detach_table(swap_name);
  CO_RETURN_IF_ERROR(co_await context_.remove_stub(swap_name));
  // After an error, the next attempt tells whether the exchange has taken effect.
  CO_RETURN_IF_ERROR(status);
  context_.views.retire_view(uuid);
  // Only the agent's audit, which is up to 10 s later, can drop a follower's Log table.
  if (kind == TableKind::file_table) co_return Status();
  co_return co_await catalog_.drop_scratch_table(swap_name.table, kind);
}

Task<Status> TablePromoter::attach_table(Table& table) {
  CO_ASSIGN_OR_RETURN(const bool needs_load, co_await prepare_load(table));
  if (!needs_load) co_return Status();
  // A RENAME would take the attached views along.
  if (!table.view_uuid.empty())
    CO_RETURN_IF_ERROR(co_await context_.statements.detach_table(table.name));
  if (table.is_detached) co_return Status();
  co_return co_await context_.statements.attach_table(table.name);
}

Task<Status> TablePromoter::release_view_source(Table& view) {
  CO_RETURN_IF_ERROR(co_await catalog_.release_view_source(view.swap_name, view.view_uuid));
  const auto source = parse_view_links(view.text, view.name.database).value_or(ViewLinks()).source;
  if (!source) co_return Status();
  co_return co_await catalog_.drop_retired_views(view.swap_name, *source);
}

Task<Status> TablePromoter::check_earlier_inserts(Table& table) {
  CO_ASSIGN_OR_RETURN(const std::vector<RunningQuery> queries, co_await catalog_.list_queries());
  std::set<std::string> ids;
  for (const RunningQuery& query : queries) {
    if (query.is_insert && (!table.earlier_inserts || table.earlier_inserts->contains(query.id)))
      ids.insert(query.id);
  }
  table.earlier_inserts = ids;
  if (ids.empty()) co_return Status();
  co_return make_error(ErrorCode::overloaded,
                       "it waits for the INSERT with query_id={:?}, which could skip its views",
                       *ids.begin());
}

Task<Status> TablePromoter::drop_constraint(Table& table) {
  if (table.view_uuid.empty()) {
    CO_RETURN_IF_ERROR(co_await attach_table(table));
    if (!table.was_constrained || table.uuid.empty()) co_return Status();
  }
  if (select_insert_barrier(table.text) == InsertBarrier::mount) {
    co_return co_await context_.update_disk(
        [&](TableSwaps& swaps) { swaps.set_constrained(table.uuid, false); });
  }
  // Unlike ATTACH, an ALTER validates the whole definition, with the agent's settings.
  const Status status = co_await context_.statements.run_command(
      fmt::format("ALTER TABLE {} DROP CONSTRAINT IF EXISTS {}{}", table.name, kPromotionConstraint,
                  table.alter_failure_count % 2 == 1 ? kPermissiveAlterSettings : ""));
  if (status || status.error().is_transient() ||
      ++table.alter_failure_count < kMaxAlterFailureCount) {
    co_return status;
  }
  CO_RETURN_IF_ERROR(co_await context_.statements.detach_table(table.name));
  co_return co_await context_.statements.attach_table(table.name);
}

// A mutation evaluates its subqueries before the mount can refuse it, and shares their results with
// those that begin meanwhile.
Task<Status> TablePromoter::unblock_merges(Table& table) {
  if (table.uuid.empty()) co_return Status();
  // This cancels the running attempts, and prevents further ones. The agent may lack the privilege.
  const Status stop_status =
      co_await context_.statements.run_command(fmt::format("SYSTEM STOP MERGES {}", table.name));
  if (!stop_status && !has_server_error(stop_status, ServerError::access_denied))
    co_return stop_status;
  CO_ASSIGN_OR_RETURN(const std::uint64_t count, co_await catalog_.count_mutations(table.uuid));
  if (count > 0)
    co_return make_error(ErrorCode::overloaded, "a mutation may still read a follower's table");
  // While the mount has the block, the member's next process repeats this step.
  if (stop_status) {
    CO_RETURN_IF_ERROR(co_await context_.statements.run_command(
        fmt::format("SYSTEM START MERGES {}", table.name)));
  }
  CO_RETURN_IF_ERROR(co_await replay_merge_stops(table));
  co_return co_await context_.update_disk(
      [&](TableSwaps& swaps) { swaps.set_merges_blocked(table.uuid, false); });
}

Task<Status> TablePromoter::replay_merge_stops(Table& table) {
  // A table that a start of ClickHouse has masked has had no instance.
  if (!table.is_resumed || table.is_detached || table.uuid.empty() ||
      is_placeholder_uuid(table.view_uuid))
    co_return Status();
  co_return co_await merge_stops_.replay_stops(table.name, has_merge_tree_ttl(table.text));
}

Task<Status> TablePromoter::remove_swap_table(Table& table) {
  // It was cancelled before its first step.
  if (table.swap_name.table.empty()) co_return Status();
  if (table.is_cancelled || table.swap_name.database != kScratchDatabase)
    CO_RETURN_IF_ERROR(co_await context_.remove_swap_table(table.swap_name));
  const std::string pool_table = make_pool_table_name(table.name);
  const bool is_replaced = tables_.contains(pool_table);
  const bool is_complete = !table.is_cancelled && !is_replaced;
  co_return co_await context_.update_disk([&](TableSwaps& swaps) {
    swaps.remove_stub(table.swap_name);
    swaps.set_constrained(table.uuid, false);
    // A promotion that replaces a cancelled one needs the block of a table that is already loaded.
    if (!is_replaced) swaps.set_merges_blocked(table.uuid, false);
    if (!is_complete) return;
    // A start of ClickHouse can have loaded the table instead of this promotion.
    swaps.get_handovers().record_load(table.uuid);
    swaps.get_handovers().end_promotion(pool_table);
  });
}

}  // namespace blobpool::clickhouse
