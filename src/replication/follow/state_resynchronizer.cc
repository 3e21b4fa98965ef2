#include "replication/follow/state_resynchronizer.h"

#include <ranges>

#include "base/safety_rule.h"
#include "refs/log/log_reader.h"
#include "replication/follow/divergence.h"
#include "replication/follow/follow_rule_store.h"
#include "replication/follow/table_adoption.h"

namespace blobpool {

Task<Result<bool>> StateResynchronizer::inherit_cursor(const Head& head) {
  const auto is_usable = [&](const FollowCursor& cursor) {
    return cursor.source == source_.namespace_id && cursor.filter_checksum == filter_checksum_ &&
           cursor.sequence > 0 && head.has_log_after(cursor.sequence);
  };
  // A cursor of its own may have to detect a divergence.
  if (applier_.get_cursor().sequence > 0 || head.get_sequence() == 0) co_return false;
  for (const PendingComparison& comparison : *context_.comparisons) {
    const auto offered = std::ranges::find_if(comparison.cursors, is_usable);
    if (offered == comparison.cursors.end()) continue;
    const FollowCursor cursor = offered->sequence <= head.get_sequence()
                                    ? *offered
                                    : applier_.make_cursor(head.get_cursor());
    const Future<bool> has_succeeded = comparison.has_succeeded;
    co_await has_succeeded.wait();
    if (!has_succeeded.get_value()) co_return false;
    runtime_.record_probe("cursor_inherited");
    co_return (co_await applier_.apply_relink({}, cursor, 0)).transform([] { return true; });
  }
  co_return false;
}

Task<Status> StateResynchronizer::resynchronize_state(const Head& head) {
  std::list<PendingComparison>& comparisons = *context_.comparisons;
  const auto comparison =
      comparisons.insert(comparisons.end(), {head.cursors, Future<bool>(runtime_)});
  std::erase_if(comparison->cursors, [&](const FollowCursor& cursor) {
    return cursor.filter_checksum != filter_checksum_;
  });
  const Result<bool> is_merged = co_await merge_head(head);
  comparison->has_succeeded.set_value(is_merged.value_or(false));
  comparisons.erase(comparison);
  co_return is_merged.transform([](bool) {});
}

bool StateResynchronizer::has_lost_durable_cursor() const {
  const FollowCursor* durable =
      commit_queue_.get_lease().get_head().find_cursor(source_.namespace_id);
  return lost_sequence_ && durable != nullptr && durable->sequence <= *lost_sequence_;
}

Task<Result<bool>> StateResynchronizer::has_diverged(const NamespaceState& source) {
  const Sequence sequence = applier_.get_cursor().sequence;
  // Publishing a divergence would let a follower that returns late stop the source.
  if (source.summary.precedes_retained_gaps(sequence)) {
    co_return make_error(ErrorCode::storage_unavailable,
                         "source={} has been mounted too often since sequence={} to rule out a "
                         "restored head; drop this member, and start it again",
                         source_.name, sequence);
  }
  if (!find_lost_range(source, sequence)) co_return false;
  lost_sequence_ = sequence;
  if (sequence <= source.sequence && !runtime_.is_enforced(SafetyRule::refuse_diverged_source))
    co_return false;
  if (sequence > source.summary.get_reissued_sequence()) co_return true;
  // The repair has not seen the relinks that were still pending.
  CO_RETURN_IF_ERROR(co_await flush_relinks(context_.memory, commit_queue_, runtime_.get_time()));
  CO_ASSIGN_OR_RETURN(
      const auto changes,
      co_await find_lost_changes(commit_queue_.get_lease().get_head(), context_.memory.get_state(),
                                 source_, source, {RequestClass::metadata}));
  co_return changes.has_value() && !changes->is_repaired;
}

Task<Result<bool>> StateResynchronizer::merge_head(const Head& head) {
  const auto permit = co_await context_.source_copies.acquire(get_scan_size(head));
  CO_ASSIGN_OR_RETURN(const NamespaceState source,
                      co_await load_state(context_.memory.get_state().refs.get_cache(), head,
                                          {RequestClass::metadata}));
  CO_ASSIGN_OR_RETURN(const bool is_diverged, co_await has_diverged(source));
  // After a change of the rules, another follower of the source moves the cursor past `head`.
  CO_RETURN_IF_ERROR(applier_.check_active());
  if (!is_diverged) {
    CO_RETURN_IF_ERROR(co_await merge_state(head, source));
  } else {
    CO_RETURN_IF_ERROR(co_await applier_.report_divergence(
        head.namespace_id, std::max(source.sequence, applier_.get_cursor().sequence)));
  }
  co_return !is_diverged;
}

Task<Status> StateResynchronizer::merge_state(const Head& head, const NamespaceState& source) {
  runtime_.record_probe("follower_resynchronized");
  ++context_.statistics.resynchronization_count;
  applier_.add_source_tables(source.summary);
  context_.merge_catalog(source.summary.get_catalog(), applier_.get_filter());
  CO_RETURN_IF_ERROR(applier_.check_active());
  const NamespaceState& own = context_.memory.get_state();
  std::vector<std::string> tables;
  std::set<NamespaceId> origins;
  for (const auto& [table, versions] : source.summary.get_version_vectors()) {
    if (!applier_.get_filter().matches_table(table)) continue;
    tables.push_back(table);
    origins.insert_range(versions | std::views::keys);
  }
  for (const NamespaceId origin : origins)
    CO_RETURN_IF_ERROR(co_await applier_.look_up_origin(origin));
  FollowCursor cursor = applier_.make_cursor(head.get_cursor());
  cursor.is_partial = true;
  CO_RETURN_IF_ERROR(applier_.check_active());
  Transaction creation;
  for (const std::string& table : tables) creation.skipped_versions.push_back({table});
  context_.memory.mark_incomplete_tables(context_.memory.list_incomplete_tables(creation));
  CO_ASSIGN_OR_RETURN(
      tables, co_await adopt_tables(commit_queue_, own, head, source, std::move(tables), cursor,
                                    applier_.get_stop_flag()));

  const NamespaceId own_id = commit_queue_.get_lease().get_head().namespace_id;
  const auto apply_step = [&](Comparison step, std::size_t table_count) -> Task<Status> {
    cursor.is_partial = table_count < tables.size();
    if (cursor.is_partial) runtime_.record_probe("resynchronized_in_steps");
    step.must_be_logged = has_lost_durable_cursor();
    CO_RETURN_IF_ERROR(co_await applier_.apply_relink(step, cursor, head.generation));
    tables.erase(tables.begin(), tables.begin() + static_cast<std::ptrdiff_t>(table_count));
    co_return Status();
  };
  while (true) {
    const Status status =
        co_await compare_tables(tables, source, own_id, own,
                                commit_queue_.get_limits().max_atomic_change_count, apply_step);
    if (!has_error(status, ErrorCode::precondition_failed)) co_return status;
  }
}

}  // namespace blobpool
