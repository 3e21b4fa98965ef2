#include "member/snapshots/shared_snapshots.h"

#include <ranges>

#include "member/snapshots/snapshot_tables.h"
#include "refs/log/checkpoint_writer.h"

namespace blobpool {
namespace {

constexpr Duration kSnapshotTimeout = 10s;

struct TableChange {
  /// Returns the tables to attach or detach.
  std::function<Result<LayeredRefs>(const LayeredRefs& refs)> select_tables;
  std::function<Status(TransactionBuilder&, const LayeredRefs& selected, DirectoryLink)> build;
  std::optional<IdempotencyRecord> idempotency;
  ConflictPolicy conflict_policy = ConflictPolicy::fail;
};

bool has_divergent_part(const LayeredRefs& refs) {
  return std::ranges::any_of(
      refs.get_tables(), [](const auto& entry) { return !entry.second.divergent_parts.empty(); });
}

Status check_unused(const TransactionBuilder& builder, const DirectoryLink& link) {
  for (const auto& [name, table] : link.directory->tables) {
    if (builder.is_table_in_batch(name)) {
      return make_error(ErrorCode::unproven, "table={:?} is being changed", name);
    }
  }
  return {};
}

/// Fails with `unproven` if it has to start again.
Task<SnapshotOutcome> try_table_change(const CatalogServices& services, const TableChange& change) {
  CO_ASSIGN_OR_RETURN(const auto commit_queue, services.own_namespace.get_live_commit_queue());
  NamespaceMemory& memory = services.own_namespace.get_memory();
  const Lease& lease = commit_queue->get_lease();
  const NamespaceState& state = memory.get_state();
  if (change.idempotency && state.summary.find_idempotency_record(*change.idempotency)) {
    co_return std::nullopt;
  }
  const TimePoint selection_time = services.runtime.get_time();
  // Only a committed ref is evidence for its blobs, or for a conflict.
  const auto commit_selection = [&]() -> Task<Status> {
    const Status flushed = co_await flush_relinks(memory, *commit_queue, selection_time);
    if (flushed) co_return flushed;
    co_return make_error(ErrorCode::storage_unavailable, "{}", flushed.error().message);
  };
  Result<LayeredRefs> selection = change.select_tables(state.refs);
  if (!selection) CO_RETURN_IF_ERROR(co_await commit_selection());
  CO_RETURN_IF_ERROR(selection);
  LayeredRefs& selected = *selection;
  const bool must_attach =
      change.conflict_policy == ConflictPolicy::keep_all_contents && has_divergent_part(selected);
  if (!must_attach && selected.count_refs() < commit_queue->get_limits().min_shared_ref_count) {
    co_return std::nullopt;
  }
  if (!memory.has_checkpoint(lease.get_head())) {
    co_return make_error(ErrorCode::unproven, "the checkpoint at sequence={} is still loading",
                         lease.get_head().checkpoint.sequence);
  }
  const Generation generation = lease.get_head().generation;
  CO_ASSIGN_OR_RETURN(const DirectoryLink link,
                      co_await store_tables(lease, selected, commit_queue->get_limits()));
  CO_RETURN_IF_ERROR(co_await commit_selection());
  const auto build = [=, build_change = change.build](TransactionBuilder& builder) -> Status {
    if (builder.get_generation() == generation) return build_change(builder, selected, link);
    return make_error(ErrorCode::unproven, "generation={} ended during the snapshot", generation);
  };
  co_return co_await commit_queue->commit({.build = build, .idempotency = change.idempotency});
}

Task<SnapshotOutcome> commit_table_change(const CatalogServices& services, TableChange change) {
  const TimePoint deadline = services.runtime.get_time() + kSnapshotTimeout;
  for (Backoff backoff = make_recovery_backoff(services.runtime);; co_await backoff.wait()) {
    SnapshotOutcome outcome = co_await try_table_change(services, change);
    if (outcome.value_or(std::nullopt)) services.runtime.record_probe("snapshot_shares_runs");
    if (!has_error(outcome, ErrorCode::unproven) || services.runtime.get_time() >= deadline) {
      co_return outcome;
    }
  }
}

}  // namespace

Task<SnapshotOutcome> attach_snapshot(const CatalogServices& services, std::string prefix,
                                      std::string table, QueuedRequest precondition,
                                      ConflictPolicy conflict_policy) {
  const auto select_tables = [&](const LayeredRefs& refs) -> Result<LayeredRefs> {
    RETURN_IF_ERROR(check_tables_recovered(services.follower, table));
    LayeredRefs selected(refs.get_cache());
    for (const auto& [name, layers] : refs.get_tables()) {
      if (table.empty() ? is_hidden_table(name) : name != table) continue;
      if (!layers.divergent_parts.empty() && conflict_policy == ConflictPolicy::fail) {
        return make_error(ErrorCode::conflict, "table={} part={} is conflicted", name,
                          layers.divergent_parts.begin()->first);
      }
      selected.add_table(prefix + name, layers);
    }
    return selected;
  };
  const auto build = [check = precondition.build](TransactionBuilder& builder, const LayeredRefs&,
                                                  DirectoryLink link) {
    builder.set_table_change({.attached_tables = link});
    return check(builder).and_then([&] { return check_unused(builder, link); });
  };
  co_return co_await commit_table_change(
      services, {select_tables, build, precondition.idempotency, conflict_policy});
}

Task<SnapshotOutcome> detach_snapshot(const CatalogServices& services, std::string prefix,
                                      std::optional<IdempotencyRecord> idempotency) {
  const auto select_tables = [prefix](const LayeredRefs& refs) {
    LayeredRefs selected(refs.get_cache());
    for (const auto& [name, layers] : refs.get_tables()) {
      if (name.starts_with(prefix)) selected.add_table(name, layers);
    }
    return selected;
  };
  const auto build = [=, &refs = services.own_namespace.get_memory().get_state().refs](
                         TransactionBuilder& builder, const LayeredRefs& selected,
                         DirectoryLink link) -> Status {
    const auto is_unchanged = [&](const auto& entry) {
      return entry.second.is_same_view(refs.get_table(entry.first));
    };
    if (builder.list_tables(prefix).size() != selected.get_tables().size() ||
        !std::ranges::all_of(selected.get_tables(), is_unchanged)) {
      return make_error(ErrorCode::unproven, "the snapshot has changed during its deletion");
    }
    builder.set_table_change({.detached_tables = link});
    return check_unused(builder, link);
  };
  co_return co_await commit_table_change(services, {select_tables, build, idempotency});
}

}  // namespace blobpool
