#include "member/snapshots.h"

#include "blobpool/names.h"
#include "member/conflicts.h"
#include "member/idempotency.h"
#include "member/position.h"
#include "member/shared_snapshots.h"
#include "refs/head/void_snapshot.h"

namespace blobpool {
namespace {

/// A snapshot's copy of a table is named by this prefix and the table's name.
std::string make_table_prefix(std::string_view snapshot) {
  return fmt::format("{0}{1}{0}", kHiddenTablePrefix, snapshot);
}

using SnapshotBuilder = std::function<Status(TransactionBuilder&, const std::string& table_prefix)>;

Task<Result<CommitResult>> commit_snapshot_change(const CatalogServices& services, std::string name,
                                                  std::optional<IdempotencyRecord> idempotency,
                                                  SnapshotBuilder build) {
  CO_RETURN_IF_ERROR(check_name("snapshot", name));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<CommitQueue> commit_queue,
                      services.own_namespace.get_live_commit_queue());
  QueuedRequest request{
      .build = [build = std::move(build), prefix = make_table_prefix(name)](
                   TransactionBuilder& builder) { return build(builder, prefix); },
      .idempotency = idempotency};
  CO_ASSIGN_OR_RETURN(const CommitOutcome outcome,
                      co_await commit_queue->commit(std::move(request)));
  co_return CommitResult{format_position(services, outcome.sequence)};
}

/// Makes the parts of `to_table` equal to those of `from_table`, which must not be conflicted.
Status copy_table(TransactionBuilder& builder, const TableWriters& writers,
                  const std::string& from_table, const std::string& to_table) {
  for (const std::string& part : builder.list_differing_parts(from_table, to_table)) {
    const RefName name(from_table, part);
    const RefName target(to_table, part);
    if (builder.find_ref(name) == nullptr) {
      if (builder.find_ref(target) != nullptr) builder.drop_part(target);
      continue;
    }
    ASSIGN_OR_RETURN(Ref ref, select_ref(writers, name, builder.get_refs(name)));
    const RefList current = select_live_refs(writers, to_table, builder.get_refs(target));
    if (current.empty() || is_divergent(current) ||
        current.front().content_hash != ref.content_hash ||
        current.front().attributes != ref.attributes) {
      builder.overwrite_ref(target, std::move(ref));
    }
  }
  return {};
}

}  // namespace

Task<Result<CommitResult>> create_snapshot(const CatalogServices& services, std::string name,
                                           std::string table, std::string idempotency_key) {
  if (name.starts_with(kVoidSnapshotPrefix)) {
    co_return make_error(ErrorCode::invalid_argument,
                         "snapshot names that start with {} are reserved", kVoidSnapshotPrefix);
  }
  if (!table.empty()) CO_RETURN_IF_ERROR(check_name("table", table));
  CO_RETURN_IF_ERROR(check_name("snapshot", name));
  const auto idempotency =
      make_idempotency_record(idempotency_key, compute_request_checksum({"create", name, table}));
  const auto check_absence = [name](TransactionBuilder& builder) -> Status {
    if (builder.list_tables(make_table_prefix(name)).empty()) return {};
    return make_error(ErrorCode::conflict, "snapshot={} exists", name);
  };
  QueuedRequest precondition{.build = check_absence, .idempotency = idempotency};
  CO_ASSIGN_OR_RETURN(
      const auto outcome,
      co_await attach_snapshot(services, make_table_prefix(name), table, std::move(precondition)));
  if (outcome) co_return CommitResult{format_position(services, outcome->sequence)};
  co_return co_await commit_snapshot_change(
      services, name, idempotency,
      [=, &follower = services.follower](TransactionBuilder& builder,
                                         const std::string& prefix) -> Status {
        RETURN_IF_ERROR(check_absence(builder));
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

Task<Result<CommitResult>> restore_snapshot(const CatalogServices& services, std::string name,
                                            std::string idempotency_key) {
  co_return co_await commit_snapshot_change(
      services, name,
      make_idempotency_record(idempotency_key, compute_request_checksum({"restore", name})),
      [=, &follower = services.follower](TransactionBuilder& builder,
                                         const std::string& prefix) -> Status {
        const std::vector<std::string> tables = builder.list_tables(prefix);
        if (tables.empty())
          return make_error(ErrorCode::not_found, "there is no snapshot={}", name);
        for (const std::string& table : tables) {
          if (name.starts_with(kVoidSnapshotPrefix)) {
            RETURN_IF_ERROR(restore_void_changes(builder, table, table.substr(prefix.size())));
          } else {
            RETURN_IF_ERROR(copy_table(builder, follower.get_table_writers(), table,
                                       table.substr(prefix.size())));
          }
        }
        return {};
      });
}

Task<Result<CommitResult>> delete_snapshot(const CatalogServices& services, std::string name,
                                           std::string idempotency_key) {
  CO_RETURN_IF_ERROR(check_name("snapshot", name));
  const auto idempotency =
      make_idempotency_record(idempotency_key, compute_request_checksum({"delete", name}));
  CO_ASSIGN_OR_RETURN(const auto outcome,
                      co_await detach_snapshot(services, make_table_prefix(name), idempotency));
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
