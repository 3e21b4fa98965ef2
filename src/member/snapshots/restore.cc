#include "member/snapshots/restore.h"

#include <ranges>

#include "blobpool/names.h"
#include "member/idempotency.h"
#include "member/position.h"
#include "member/snapshots/snapshot_tables.h"
#include "refs/head/void_snapshot.h"

namespace blobpool {
namespace {

using RestoredTables = std::vector<RestoredTable>;

/// Returns the hidden tables to restore.
Result<std::vector<std::string>> select_tables(TransactionBuilder& builder, const std::string& name,
                                               const RestoreOptions& options) {
  std::vector<std::string> tables = builder.list_tables(make_snapshot_prefix(name));
  if (tables.empty()) return make_snapshot_not_found(name);
  if (!options.table.empty()) {
    std::erase_if(tables, [&](auto& table) { return get_source_table(table) != options.table; });
  }
  if (tables.empty()) {
    return make_error(ErrorCode::not_found, "snapshot={} has no table={}", name, options.table);
  }
  if (!options.to_table.empty() && tables.size() > 1) {
    return make_error(ErrorCode::invalid_argument,
                      "to_table={} requires a table, because snapshot={} has table_count={}",
                      options.to_table, name, tables.size());
  }
  std::erase_if(tables, [&](const std::string& table) {
    return options.excluded_tables.contains(get_source_table(table));
  });
  return tables;
}

RestoredTables count_changes(const Transaction& transaction) {
  std::map<std::string, RestoredTable> tables;
  const auto get_table = [&](const std::string& name) -> RestoredTable& {
    return tables.try_emplace(name, name, name).first->second;
  };
  for (const NamedRef& put : transaction.puts) {
    RestoredTable& table = get_table(put.table);
    ++table.added_part_count;
    table.added_bytes += put.ref.byte_count;
  }
  for (const NamedRef& drop : transaction.drops) {
    RestoredTable& table = get_table(drop.table);
    ++table.dropped_part_count;
    table.dropped_bytes += drop.ref.byte_count;
  }
  return {std::from_range, tables | std::views::values};
}

Result<RestoredTables> build_renamed_table(TransactionBuilder& builder, const TableWriters& writers,
                                           const std::string& stored_table,
                                           const RestoreOptions& options) {
  RETURN_IF_ERROR(copy_table(builder, writers, stored_table, options.to_table, options.origin));
  RestoredTables changes = count_changes(builder.make_transaction());
  for (RestoredTable& table : changes) {
    table.source = get_source_table(stored_table);
    if (table.dropped_part_count == 0 || table.source == table.name) continue;
    return make_error(ErrorCode::conflict,
                      "to_table={} exists and would lose part_count={}; use an unused name",
                      table.name, table.dropped_part_count);
  }
  return changes;
}

Result<RestoredTables> build_restore(TransactionBuilder& builder, const TableWriters& writers,
                                     const std::string& name, const RestoreOptions& options) {
  ASSIGN_OR_RETURN(const std::vector<std::string> tables, select_tables(builder, name, options));
  const std::size_t prefix_size = make_snapshot_prefix(name).size();
  for (const std::string& table : tables) {
    if (!options.to_table.empty()) return build_renamed_table(builder, writers, table, options);
    const std::string target = table.substr(prefix_size);
    RETURN_IF_ERROR(name.starts_with(kVoidSnapshotPrefix)
                        ? restore_void_changes(builder, table, target)
                        : copy_table(builder, writers, table, target, options.origin));
  }
  return count_changes(builder.make_transaction());
}

Status check_restore_options(const std::string& name, const RestoreOptions& options) {
  RETURN_IF_ERROR(check_name("snapshot", name));
  if (!options.table.empty()) RETURN_IF_ERROR(check_name("table", options.table));
  if (options.to_table.empty()) return {};
  if (name.starts_with(kVoidSnapshotPrefix)) {
    return make_error(ErrorCode::invalid_argument,
                      "snapshot={} holds changes instead of tables, so it accepts no to_table",
                      name);
  }
  return check_name("table", options.to_table);
}

/// Builds the restore's transaction against the current refs, and discards it.
Task<Result<RestoreResult>> preview_restore(const CatalogServices& services, std::string name,
                                            RestoreOptions options) {
  const NamespaceMemory& memory = services.own_namespace.get_memory();
  const auto build = [&](RefReader& reader) -> Result<RestoreResult> {
    ASSIGN_OR_RETURN(const auto commit_queue, services.own_namespace.get_live_commit_queue());
    const Head& head = commit_queue->get_lease().get_head();
    const RefOverlay empty_batch;
    TransactionBuilder builder(reader, empty_batch, {head.namespace_id, head.get_next_sequence()},
                               head.generation, services.runtime.get_wall_time());
    ASSIGN_OR_RETURN(RestoredTables tables,
                     build_restore(builder, services.follower.get_table_writers(), name, options));
    for (const std::string& table : builder.get_written_tables()) {
      RETURN_IF_ERROR(memory.check_table_writer(table, head.namespace_id));
    }
    return RestoreResult{{}, std::move(tables)};
  };
  co_return co_await read_with_nodes(memory.get_state().refs, make_lookup_options(services.runtime),
                                     build);
}

}  // namespace

Task<Result<RestoreResult>> restore_snapshot(const CatalogServices& services, std::string name,
                                             std::string idempotency_key, RestoreOptions options) {
  CO_RETURN_IF_ERROR(check_restore_options(name, options));
  if (options.is_dry_run) co_return co_await preview_restore(services, name, std::move(options));
  CO_ASSIGN_OR_RETURN(const auto commit_queue, services.own_namespace.get_live_commit_queue());
  const auto tables = std::make_shared<RestoredTables>();
  const auto build = [=, &follower = services.follower](TransactionBuilder& builder) -> Status {
    ASSIGN_OR_RETURN(*tables, build_restore(builder, follower.get_table_writers(), name, options));
    return {};
  };
  const auto idempotency = make_idempotency_record(
      idempotency_key,
      compute_request_checksum({"restore", name, options.table, options.to_table, options.origin}));
  CO_ASSIGN_OR_RETURN(const CommitOutcome outcome,
                      co_await commit_queue->commit({.build = build, .idempotency = idempotency}));
  if (outcome.is_repeated) tables->clear();
  co_return RestoreResult{{format_position(services, outcome.sequence)}, std::move(*tables)};
}

}  // namespace blobpool
