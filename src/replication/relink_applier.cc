#include "replication/relink_applier.h"

#include <ranges>

#include "base/log.h"
#include "refs/log/log_reader.h"
#include "refs/state/name_changes.h"
#include "replication/relink_resolution.h"
#include "replication/table_adoption.h"

namespace blobpool {

RelinkApplier::RelinkApplier(FollowContext context, std::shared_ptr<CommitQueue> commit_queue,
                             NamespaceId source, TableFilter filter, Sequence rule_sequence)
    : context_(std::move(context)),
      runtime_(context_.pool.get_runtime()),
      commit_queue_(std::move(commit_queue)),
      source_(source),
      filter_(std::move(filter)),
      filter_checksum_(filter_.get_checksum()),
      rule_sequence_(rule_sequence) {}

Status RelinkApplier::check_active() const {
  if (*is_stopped_) return make_error(ErrorCode::not_mounted, "the follow rule has ended");
  return commit_queue_->get_lease().check_validity();
}

FollowCursor RelinkApplier::get_cursor() const {
  return get_own_state().summary.find_cursor(source_).value_or(make_cursor({}));
}

Task<Result<bool>> RelinkApplier::apply_head(const EffectiveHead& current) {
  const Head& head = current.head;
  // Without evidence, the collector may have freed all that a retired head names.
  if (head.state == HeadState::retired &&
      !commit_queue_->get_pins().accepts_evidence(head.generation)) {
    co_return true;
  }
  CO_RETURN_IF_ERROR(co_await record_source(head));

  const RequestOptions options{RequestClass::metadata};
  FollowCursor cursor = get_cursor();
  const bool can_adopt_runs =
      cursor.sequence == 0 &&
      head.checkpoint.ref_count >= commit_queue_->get_limits().min_shared_ref_count;
  if (!can_adopt_runs && is_cursor_valid() && cursor.lost_sequence == 0 &&
      is_replayable(head, cursor.sequence)) {
    const Status status =
        co_await read_batches(context_.pool, head, cursor.get_log_cursor(), options,
                              std::bind_front(&RelinkApplier::apply_batch, this));
    if (!has_error(status, ErrorCode::unproven) && !has_error(status, ErrorCode::conflict)) {
      co_return status.transform([] { return true; });
    }
    cursor = get_cursor();
  }

  CO_ASSIGN_OR_RETURN(
      const bool is_continued,
      co_await is_in_history(context_.pool, head, cursor.get_log_cursor(), options));
  if (!is_continued && head.has_log_after(cursor.sequence) &&
      cursor.sequence > cursor.lost_sequence) {
    log_event(LogLevel::error, "source_rolled_back", "namespace_id={} has lost sequence={}",
              source_, cursor.sequence);
    runtime_.record_probe("source_rolled_back");
    cursor.lost_sequence = cursor.sequence;
    CO_RETURN_IF_ERROR(co_await apply_relink({}, cursor, 0));
  }
  // Before the reissue, a comparison would drop the output of a lost merge, and not restore its
  // inputs.
  if (cursor.lost_sequence > 0 && current.has_live_lease()) {
    CO_ASSIGN_OR_RETURN(const NamespaceSummary summary,
                        co_await load_summary(context_.pool, head, options));
    if (summary.get_reissued_sequence() < cursor.lost_sequence) co_return false;
  }
  CO_ASSIGN_OR_RETURN(const bool is_inherited, co_await inherit_cursor(head));
  if (is_inherited) co_return co_await apply_head(current);
  CO_RETURN_IF_ERROR(co_await resynchronize(head));
  co_return true;
}

Task<Status> RelinkApplier::record_source(const Head& head) {
  CO_RETURN_IF_ERROR(co_await apply_relink({}, get_cursor(), 0));
  const Sequence rule_sequence = head.state == HeadState::retired ? Sequence() : rule_sequence_;
  context_.memory.set_rule_sequence(source_, rule_sequence);
  commit_queue_->notify_work();
  co_await context_.memory.get_changed().wait_until([&] {
    const FollowCursor* recorded = commit_queue_->get_lease().get_head().find_cursor(source_);
    return !check_active() || (recorded != nullptr && recorded->rule_sequence >= rule_sequence);
  });
  co_return check_active();
}

Task<Result<bool>> RelinkApplier::inherit_cursor(const Head& head) {
  const auto is_usable = [&](const FollowCursor& cursor) {
    return cursor.source == source_ && cursor.filter_checksum == filter_checksum_ &&
           cursor.lost_sequence == 0 && cursor.sequence > 0 && head.has_log_after(cursor.sequence);
  };
  // A cursor of its own may have to detect a rollback.
  if (get_cursor().sequence > 0 || head.get_sequence() == 0) co_return false;
  for (const PendingComparison& comparison : *context_.comparisons) {
    const auto offered = std::ranges::find_if(comparison.cursors, is_usable);
    if (offered == comparison.cursors.end()) continue;
    const FollowCursor cursor =
        offered->sequence <= head.get_sequence() ? *offered : make_cursor(head.get_cursor());
    const Future<bool> has_succeeded = comparison.has_succeeded;
    co_await has_succeeded.wait();
    if (!has_succeeded.get_value()) co_return false;
    runtime_.record_probe("cursor_inherited");
    co_return (co_await apply_relink({}, cursor, 0)).transform([] { return true; });
  }
  co_return false;
}

Task<Status> RelinkApplier::resynchronize(const Head& head) {
  std::list<PendingComparison>& comparisons = *context_.comparisons;
  const auto comparison =
      comparisons.insert(comparisons.end(), {head.cursors, Future<bool>(runtime_)});
  std::erase_if(comparison->cursors, [&](const FollowCursor& cursor) {
    return cursor.filter_checksum != filter_checksum_;
  });
  const Status status = co_await merge_state(head);
  comparison->has_succeeded.set_value(status.has_value());
  comparisons.erase(comparison);
  co_return status;
}

Task<Status> RelinkApplier::merge_state(const Head& head) {
  runtime_.record_probe("follower_resynchronized");
  ++context_.statistics.resynchronization_count;
  const auto permit = co_await context_.source_copies.acquire(get_scan_size(head));
  const NamespaceState& own = get_own_state();
  CO_ASSIGN_OR_RETURN(const NamespaceState source,
                      co_await load_state(own.refs.get_cache(), head, {RequestClass::metadata}));
  // After a rollback, the source may not know every table that it has written.
  std::vector<std::string> tables;
  std::ranges::set_union(source.summary.get_version_vectors() | std::views::keys,
                         own.summary.get_version_vectors() | std::views::keys,
                         std::back_inserter(tables));
  std::erase_if(tables, [&](const std::string& table) {
    return !filter_.matches_table(table) ||
           (!source.summary.get_version_vectors().contains(table) &&
            own.summary.get_seen_sequence(table, source_) == 0);
  });
  FollowCursor cursor = make_cursor(head.get_cursor());
  cursor.is_partial = true;
  if (get_cursor().lost_sequence > source.summary.get_reissued_sequence()) {
    cursor.lost_sequence = get_cursor().lost_sequence;
  }
  CO_RETURN_IF_ERROR(check_active());
  Transaction creation;
  for (const std::string& table : tables) creation.skipped_versions.push_back({table});
  context_.memory.mark_incomplete_tables(context_.memory.list_incomplete_tables(creation));
  CO_ASSIGN_OR_RETURN(tables, co_await adopt_tables(*commit_queue_, own, head, source,
                                                    std::move(tables), cursor, is_stopped_));

  const NamespaceId own_id = commit_queue_->get_lease().get_head().namespace_id;
  const FollowCursor reverse = source.summary.find_cursor(own_id).value_or({});
  const Sequence lost_sequence = context_.memory.get_load_gap().contains(reverse.sequence)
                                     ? reverse.sequence
                                     : reverse.lost_sequence;
  const bool has_lost_transactions = lost_sequence > own.summary.get_reissued_sequence();
  const auto apply_step = [&](Comparison step, std::size_t table_count) -> Task<Status> {
    cursor.is_partial = table_count < tables.size();
    if (cursor.is_partial) runtime_.record_probe("resynchronized_in_steps");
    // As in apply_transaction(). The reissue replaces these refs.
    std::erase_if(step.transaction.drops, [&](const NamedRef& drop) {
      return has_lost_transactions && drop.ref.version.origin == own_id &&
             own.summary.get_seen_sequence(drop.table, own_id) > lost_sequence;
    });
    step.transaction.handovers = source.summary.get_handover_set().get_handovers();
    CO_RETURN_IF_ERROR(co_await apply_relink(step, cursor, head.generation));
    tables.erase(tables.begin(), tables.begin() + static_cast<std::ptrdiff_t>(table_count));
    co_return Status();
  };
  while (true) {
    const Status status =
        co_await compare_tables(tables, source_, source, own,
                                commit_queue_->get_limits().max_atomic_change_count, apply_step);
    if (!has_error(status, ErrorCode::precondition_failed)) co_return status;
  }
}

FollowCursor RelinkApplier::make_cursor(const LogCursor& position) const {
  return {.source = source_,
          .sequence = position.sequence,
          .filter_checksum = filter_checksum_,
          .chain_checksum = position.chain_checksum};
}

Task<Status> RelinkApplier::apply_batch(Batch batch, Bytes encoded) {
  if (!continues_cursor(batch, encoded, get_cursor().get_log_cursor())) {
    co_return make_error(ErrorCode::conflict, "the source's history lacks sequence={}",
                         get_cursor().sequence);
  }
  const std::uint64_t chain_checksum = get_chain_checksum(encoded);
  bool has_loaded_nodes = false;
  for (auto [index, transaction] : batch.transactions | std::views::enumerate) {
    if (lacks_nodes_ && !std::exchange(has_loaded_nodes, true)) {
      CO_RETURN_IF_ERROR(co_await load_nodes(std::span(batch.transactions).subspan(index)));
    }
    CO_RETURN_IF_ERROR(check_active());
    if (transaction.sequence <= get_cursor().sequence) continue;
    const auto is_unbounded = [&](const SkippedVersions& skipped) {
      return !skipped.previous_sequence && filter_.matches_table(skipped.table);
    };
    if (transaction.reissued_sequence > 0 ||
        std::ranges::any_of(transaction.skipped_versions, is_unbounded)) {
      co_return make_error(ErrorCode::unproven, "sequence={} drops refs that it does not name",
                           transaction.sequence);
    }
    const FollowCursor cursor = make_cursor({transaction.sequence, chain_checksum});
    CO_RETURN_IF_ERROR(
        co_await apply_transaction(std::move(transaction), cursor, batch.generation));
  }
  co_return Status();
}

// One transaction after the other would wait for one request after the other.
Task<Status> RelinkApplier::load_nodes(std::span<const Transaction> transactions) {
  lacks_nodes_ = false;
  co_return co_await read_with_nodes(
      get_own_state().refs, make_lookup_options(runtime_), [&](RefReader& reader) {
        for (const Transaction& transaction : transactions) {
          transaction.visit_refs(
              [&](const NamedRef& named) { reader.require_name(named.table, named.part); });
        }
        lacks_nodes_ = lacks_nodes_ || !reader.is_complete();
        return Status();
      });
}

Task<Status> RelinkApplier::apply_transaction(Transaction transaction, FollowCursor cursor,
                                              Generation evidence) {
  // The source's replica of an own transaction has an effect only if a rollback has lost that. Once
  // a newer version hides the output of a lost merge, its inputs must stay.
  const NamespaceId own_id = commit_queue_->get_lease().get_head().namespace_id;
  const auto is_seen = [&](const NamedRef& put) {
    return put.ref.version.origin == own_id &&
           get_own_state().summary.has_seen(put.table, put.ref.version);
  };
  if (transaction.cursor && transaction.cursor->source == own_id &&
      std::ranges::any_of(transaction.puts, is_seen)) {
    transaction = {.handovers = std::move(transaction.handovers)};
  }
  if (transaction.skipped_versions.empty()) {
    co_return co_await apply_relink({std::move(transaction)}, cursor, evidence);
  }
  while (true) {
    CO_ASSIGN_OR_RETURN(const Comparison expanded,
                        co_await expand_skipped_versions(transaction, filter_, get_own_state()));
    const Status status = co_await apply_relink(expanded, cursor, evidence);
    if (!has_error(status, ErrorCode::precondition_failed)) co_return status;
  }
}

// A table that the member has never had needs no record: it is refused while a source is
// unreadable.
std::set<std::string> RelinkApplier::list_new_dependencies(const Transaction& transaction) const {
  const NamespaceSummary& summary = get_own_state().summary;
  std::set<std::string> tables;
  transaction.visit_refs([&](const NamedRef& named) {
    if (!summary.depends_on_source(named.table, source_) &&
        summary.get_version_vectors().contains(named.table)) {
      tables.insert(named.table);
    }
  });
  return tables;
}

Task<Status> RelinkApplier::commit_dependencies(std::set<std::string> tables) {
  const Transaction change{.cursor = FollowCursor{.source = source_, .is_partial = true},
                           .dependent_tables = std::move(tables)};
  const auto build = [change](TransactionBuilder& builder) {
    builder.set_table_change(change);
    return Status();
  };
  CO_RETURN_IF_ERROR(co_await commit_queue_->commit({.build = build}));
  co_return Status();
}

Task<Status> RelinkApplier::apply_relink(const Comparison& change, FollowCursor cursor,
                                         Generation evidence) {
  const NamespaceState& own = get_own_state();
  RefReader reader(own.refs);
  while (true) {
    // Resolving can be expensive, so it waits until the commit queue accepts at least an empty
    // relink.
    while (check_active() && !commit_queue_->can_apply_relink({})) {
      co_await context_.memory.get_changed().wait();
    }
    CO_RETURN_IF_ERROR(check_active());
    if (!change.is_current(own.summary)) {
      runtime_.record_probe("comparison_repeated");
      co_return make_error(ErrorCode::precondition_failed, "the compared tables have changed");
    }
    Transaction transaction =
        resolve_transaction(change.transaction, filter_, own.summary, reader, runtime_);
    transaction.cursor = cursor;
    add_retained_refs(transaction, reader);
    if (!reader.is_complete()) {
      lacks_nodes_ = true;
      CO_RETURN_IF_ERROR(co_await reader.load_missing_nodes(make_lookup_options(runtime_)));
      continue;
    }
    if (auto tables = list_new_dependencies(transaction); !tables.empty()) {
      CO_RETURN_IF_ERROR(co_await commit_dependencies(std::move(tables)));
      continue;
    }
    ReplicationStatistics& statistics = context_.statistics;
    if (transaction.needs_evidence() && !commit_queue_->get_pins().accepts_evidence(evidence)) {
      runtime_.record_probe("proof_too_old");
      ++statistics.unproven_count;
      co_return make_error(ErrorCode::unproven, "the proof of generation={} is too old", evidence);
    }
    if (commit_queue_->can_apply_relink(transaction)) {
      statistics.proof_count += transaction.puts.size();
      statistics.conflict_count += count_conflicts(transaction);
      const auto is_uploaded = [&blobs = context_.source_blobs, source = source_,
                                sequence = cursor.sequence] {
        return blobs.is_uploaded(source, sequence);
      };
      commit_queue_->apply_relink(
          {std::move(transaction), evidence, is_uploaded, runtime_.get_time()});
      co_return Status();
    }
    runtime_.record_probe("relink_waits_for_commit_queue");
    co_await context_.memory.get_changed().wait();
  }
}

}  // namespace blobpool
