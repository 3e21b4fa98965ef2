// How a RelinkApplier catches up with a source whose log it cannot replay.

#include <ranges>

#include "refs/log/log_reader.h"
#include "replication/follow/relink_applier.h"
#include "replication/follow/table_adoption.h"

namespace blobpool {
namespace {

bool has_version_after(const NamespaceSummary& summary, const Version& version) {
  return std::ranges::any_of(
      summary.get_version_vectors() | std::views::keys, [&](const std::string& table) {
        return summary.get_seen_sequence(table, version.origin) > version.sequence;
      });
}

/// As in apply_transaction(): once a newer version hides the output of a lost transaction, its
/// inputs must stay. The reissue replaces them. `lost` is the last lost transaction that the source
/// has applied, and `gap` is the load gap if it contains the source's cursor, and otherwise empty.
void keep_inputs_of_hidden_refs(Comparison& step, const NamespaceSummary& own, const Version& lost,
                                const SequenceGap& gap) {
  // Versions in `gap` were recovered from another follower, and hide only refs that `step` omits.
  const auto is_in_gap = [&](const NamedRef& named) {
    return gap.contains(named.ref.version.sequence);
  };
  if (!has_version_after(own, {lost.origin, gap.last_sequence}) &&
      std::ranges::none_of(step.omitted_refs, is_in_gap)) {
    return;
  }
  const auto has_newer_version = [&](const NamedRef& named) {
    return own.get_seen_sequence(named.table, lost.origin) > lost.sequence;
  };
  // The input of a move is in another table.
  std::set<Hash> hidden_contents;
  for (const NamedRef& named : step.omitted_refs | std::views::filter(has_newer_version))
    hidden_contents.insert(named.ref.content_hash);
  std::erase_if(step.transaction.drops, [&](const NamedRef& drop) {
    return drop.ref.version.origin == lost.origin &&
           (has_newer_version(drop) || hidden_contents.contains(drop.ref.content_hash));
  });
}

}  // namespace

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
  for (const std::string& table : tables) {
    for (const SkippedVersions& seen : source.summary.list_versions(table)) {
      if (!is_origin_known(seen.version.origin))
        CO_RETURN_IF_ERROR(co_await look_up_origin(seen.version.origin));
    }
  }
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
  const SequenceGap gap = context_.memory.get_skipped_sequences();
  const Sequence lost_sequence =
      gap.contains(reverse.sequence) ? reverse.sequence : reverse.lost_sequence;
  const bool has_lost_transactions = lost_sequence > own.summary.get_reissued_sequence();
  const auto apply_step = [&](Comparison step, std::size_t table_count) -> Task<Status> {
    cursor.is_partial = table_count < tables.size();
    if (cursor.is_partial) runtime_.record_probe("resynchronized_in_steps");
    if (has_lost_transactions)
      keep_inputs_of_hidden_refs(step, own.summary, {own_id, lost_sequence},
                                 gap.contains(reverse.sequence) ? gap : SequenceGap());
    step.transaction.handovers = source.summary.get_handover_set().get_handovers();
    CO_RETURN_IF_ERROR(co_await apply_relink(step, cursor, head.generation));
    tables.erase(tables.begin(), tables.begin() + static_cast<std::ptrdiff_t>(table_count));
    co_return Status();
  };
  while (true) {
    const Status status =
        co_await compare_tables(tables, source_, source, own_id, own,
                                commit_queue_->get_limits().max_atomic_change_count, apply_step);
    if (!has_error(status, ErrorCode::precondition_failed)) co_return status;
  }
}

}  // namespace blobpool
