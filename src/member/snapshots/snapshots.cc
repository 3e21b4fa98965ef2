#include "member/snapshots/snapshots.h"

#include "blobpool/names.h"
#include "member/idempotency.h"
#include "member/position.h"
#include "member/snapshots/scheduler.h"
#include "member/snapshots/shared_snapshots.h"
#include "member/snapshots/snapshot_tables.h"
#include "refs/head/void_snapshot.h"

namespace blobpool {
namespace {

using SnapshotBuilder = std::function<Status(TransactionBuilder&, const std::string& table_prefix)>;

Task<Result<CommitResult>> commit_snapshot_change(const CatalogServices& services, std::string name,
                                                  std::optional<IdempotencyRecord> idempotency,
                                                  SnapshotBuilder build) {
  CO_RETURN_IF_ERROR(check_name("snapshot", name));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<CommitQueue> commit_queue,
                      services.own_namespace.get_live_commit_queue());
  QueuedRequest request{
      .build = [build = std::move(build), prefix = make_snapshot_prefix(name)](
                   TransactionBuilder& builder) { return build(builder, prefix); },
      .idempotency = idempotency};
  CO_ASSIGN_OR_RETURN(const CommitOutcome outcome,
                      co_await commit_queue->commit(std::move(request)));
  co_return CommitResult{format_position(services, outcome.sequence)};
}

Task<Result<CommitResult>> save_tables(const CatalogServices& services, std::string name,
                                       std::string table,
                                       std::optional<IdempotencyRecord> idempotency,
                                       ConflictPolicy conflict_policy) {
  const auto check_absence = [name](TransactionBuilder& builder) -> Status {
    if (builder.list_tables(make_snapshot_prefix(name)).empty()) return {};
    return make_error(ErrorCode::conflict, "snapshot={} exists", name);
  };
  QueuedRequest precondition{.build = check_absence, .idempotency = idempotency};
  CO_ASSIGN_OR_RETURN(const auto outcome,
                      co_await attach_snapshot(services, make_snapshot_prefix(name), table,
                                               std::move(precondition), conflict_policy));
  if (outcome) co_return CommitResult{format_position(services, outcome->sequence)};
  co_return co_await commit_snapshot_change(
      services, name, idempotency,
      [=, &follower = services.follower](TransactionBuilder& builder,
                                         const std::string& prefix) -> Status {
        RETURN_IF_ERROR(check_absence(builder));
        RETURN_IF_ERROR(check_tables_recovered(follower, table));
        for (const std::string& candidate : builder.list_tables(table)) {
          if (table.empty() ? !is_hidden_table(candidate) : candidate == table) {
            RETURN_IF_ERROR(
                copy_table(builder, follower.get_table_writers(), candidate, prefix + candidate));
          }
        }
        if (!builder.list_tables(prefix).empty()) return {};
        return make_error(ErrorCode::not_found, "snapshot={} would hold no part", name);
      });
}

}  // namespace

Task<Result<CommitResult>> create_snapshot(const CatalogServices& services, std::string name,
                                           std::string table, std::string idempotency_key) {
  for (const std::string_view prefix : {kVoidSnapshotPrefix, kScheduledSnapshotPrefix}) {
    if (!name.starts_with(prefix)) continue;
    co_return make_error(ErrorCode::invalid_argument,
                         "snapshot names that start with {} are reserved", prefix);
  }
  if (!table.empty()) CO_RETURN_IF_ERROR(check_name("table", table));
  CO_RETURN_IF_ERROR(check_name("snapshot", name));
  co_return co_await save_tables(
      services, name, table,
      make_idempotency_record(idempotency_key, compute_request_checksum({"create", name, table})),
      ConflictPolicy::fail);
}

Task<Result<CommitResult>> create_scheduled_snapshot(const CatalogServices& services,
                                                     std::string name) {
  return save_tables(services, std::move(name), "", std::nullopt,
                     ConflictPolicy::keep_all_contents);
}

Task<Result<CommitResult>> delete_snapshot(const CatalogServices& services, std::string name,
                                           std::string idempotency_key) {
  CO_RETURN_IF_ERROR(check_name("snapshot", name));
  const auto idempotency =
      make_idempotency_record(idempotency_key, compute_request_checksum({"delete", name}));
  CO_ASSIGN_OR_RETURN(const auto outcome,
                      co_await detach_snapshot(services, make_snapshot_prefix(name), idempotency));
  if (outcome) co_return CommitResult{format_position(services, outcome->sequence)};
  co_return co_await commit_snapshot_change(
      services, name, idempotency, [](TransactionBuilder& builder, const std::string& prefix) {
        for (const std::string& table : builder.list_tables(prefix)) {
          for (const RefName& part : builder.list_parts(table)) builder.drop_part(part);
        }
        return Status();
      });
}

Result<std::vector<SnapshotInfo>> list_snapshots(const CatalogServices& services) {
  ASSIGN_OR_RETURN(const NamespaceState* state, services.own_namespace.get_live_state());
  std::vector<SnapshotInfo> snapshots;
  for (const auto& [table_name, table] : state->refs.get_tables()) {
    if (!is_hidden_table(table_name)) break;
    const std::string name = table_name.substr(1, table_name.find(kHiddenTablePrefix, 1) - 1);
    if (snapshots.empty() || snapshots.back().name != name) snapshots.push_back({name});
    ++snapshots.back().table_count;
    snapshots.back().part_count += table.part_count;
    snapshots.back().byte_count += table.byte_count;
  }
  return snapshots;
}

}  // namespace blobpool
