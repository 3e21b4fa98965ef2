#include "replication/relink_applier.h"

#include <ranges>

#include "base/log.h"
#include "refs/log/log_reader.h"
#include "replication/relink_resolution.h"

namespace blobpool {

RelinkApplier::RelinkApplier(FollowContext context, std::shared_ptr<CommitQueue> commit_queue,
                             NamespaceId source, TableFilter filter)
    : context_(context),
      runtime_(context.pool.get_runtime()),
      commit_queue_(std::move(commit_queue)),
      source_(source),
      filter_(std::move(filter)),
      filter_checksum_(filter_.get_checksum()) {}

Status RelinkApplier::check_active() const {
  if (is_stopped_) return make_error(ErrorCode::not_mounted, "the follow rule has ended");
  return commit_queue_->get_lease().check_validity();
}

FollowCursor RelinkApplier::get_cursor() const {
  return get_own_state().summary.find_cursor(source_).value_or(make_cursor({}));
}

Task<Result<bool>> RelinkApplier::apply_head(const EffectiveHead& current) {
  const Head& head = current.head;
  if (head.state == HeadState::retired && !needs_retired_head(head)) co_return true;
  CO_RETURN_IF_ERROR(co_await record_source());

  const RequestOptions options{RequestClass::metadata};
  FollowCursor cursor = get_cursor();
  if (is_cursor_valid() && cursor.lost_sequence == 0 && is_replayable(head, cursor.sequence)) {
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
    CO_RETURN_IF_ERROR(co_await set_cursor(cursor));
  }
  // Before the reissue, a comparison would drop the output of a lost merge, and not restore its
  // inputs.
  if (cursor.lost_sequence > 0 && current.has_live_lease()) {
    CO_ASSIGN_OR_RETURN(const NamespaceSummary summary,
                        co_await load_summary(context_.pool, head, options));
    if (summary.get_reissued_sequence() < cursor.lost_sequence) co_return false;
  }
  CO_RETURN_IF_ERROR(co_await resynchronize(head));
  co_return true;
}

bool RelinkApplier::needs_retired_head(const Head& head) const {
  const NamespaceSummary& summary = get_own_state().summary;
  const auto is_inherited = [&](const Handover& handover) {
    return handover.old_namespace_id == source_ && handover.accepted_sequence == 0;
  };
  // Without evidence, the collector may have freed all that the head names.
  return commit_queue_->get_pins().accepts_evidence(head.generation) &&
         (summary.find_cursor(source_) ||
          std::ranges::any_of(summary.get_handover_set().get_handovers(), is_inherited));
}

Task<Status> RelinkApplier::set_cursor(FollowCursor cursor) {
  return apply_relink(0, 0, [cursor] { return Transaction{.cursor = cursor}; });
}

Task<Status> RelinkApplier::record_source() {
  CO_RETURN_IF_ERROR(co_await set_cursor(get_cursor()));
  commit_queue_->notify_work();
  co_await context_.memory.get_changed().wait_until([&] {
    return !check_active() || commit_queue_->get_lease().get_head().find_cursor(source_) != nullptr;
  });
  co_return check_active();
}

Task<Status> RelinkApplier::resynchronize(const Head& head) {
  runtime_.record_probe("follower_resynchronized");
  ++context_.statistics.resynchronization_count;
  const auto permit = co_await context_.source_copies.acquire(get_scan_size(head));
  CO_ASSIGN_OR_RETURN(const NamespaceState source_state,
                      co_await load_state(context_.pool, head, {RequestClass::metadata}));
  auto tables = source_state.summary.get_version_vectors() | std::views::keys |
                std::ranges::to<std::set<std::string>>();
  // After a rollback, the source may not know every table that it has written.
  tables.insert_range(get_own_state().summary.get_version_vectors() | std::views::keys);
  const Version reissued{source_, source_state.summary.get_reissued_sequence()};
  const Sequence lost_sequence = get_cursor().lost_sequence;
  auto first_table = tables.begin();
  auto end_table = first_table;
  const auto resolve_tables = [&] {
    Transaction transaction;
    for (end_table = first_table;
         end_table != tables.end() &&
         transaction.get_change_count() < commit_queue_->get_limits().max_atomic_change_count;
         ++end_table) {
      if (!filter_.matches_table(*end_table)) continue;
      resolve_table(*end_table, source_state, reissued, get_own_state(), transaction);
    }
    transaction.cursor = make_cursor(head.get_cursor());
    if (lost_sequence > reissued.sequence) transaction.cursor->lost_sequence = lost_sequence;
    transaction.cursor->is_partial = end_table != tables.end();
    transaction.handovers = get_own_state().summary.get_handover_set().select_unknown(
        source_state.summary.get_handover_set().get_handovers());
    if (transaction.cursor->is_partial) runtime_.record_probe("resynchronized_in_steps");
    return transaction;
  };
  do {
    CO_RETURN_IF_ERROR(co_await apply_relink(head.get_sequence(), head.generation, resolve_tables));
    first_table = end_table;
  } while (first_table != tables.end());
  co_return Status();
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
  for (const Transaction& transaction : batch.transactions) {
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
    const auto resolve = [&] {
      Transaction resolved = resolve_transaction(transaction, filter_, get_own_state(), runtime_);
      resolved.cursor = make_cursor({transaction.sequence, chain_checksum});
      return resolved;
    };
    CO_RETURN_IF_ERROR(co_await apply_relink(transaction.sequence, batch.generation, resolve));
  }
  co_return Status();
}

Task<Status> RelinkApplier::apply_relink(Sequence sequence, Generation evidence,
                                         std::function<Transaction()> resolve) {
  while (true) {
    // Resolving can be expensive, so it waits until the commit queue accepts at least an empty
    // relink.
    while (check_active() && !commit_queue_->can_apply_relink({})) {
      co_await context_.memory.get_changed().wait();
    }
    CO_RETURN_IF_ERROR(check_active());
    Transaction transaction = resolve();
    ReplicationStatistics& statistics = context_.statistics;
    if (transaction.needs_evidence() && !commit_queue_->get_pins().accepts_evidence(evidence)) {
      runtime_.record_probe("proof_too_old");
      ++statistics.unproven_count;
      co_return make_error(ErrorCode::unproven, "the proof of generation={} is too old", evidence);
    }
    if (commit_queue_->can_apply_relink(transaction)) {
      statistics.proof_count += transaction.puts.size();
      statistics.conflict_count += count_conflicts(transaction, get_own_state().refs);
      add_retained_refs(transaction, get_own_state().refs);
      const auto is_uploaded = [&blobs = context_.source_blobs, source = source_, sequence] {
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
