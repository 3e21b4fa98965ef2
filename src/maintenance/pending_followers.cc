#include "maintenance/pending_followers.h"

#include <algorithm>
#include <ranges>

#include "gc/round/head_set.h"
#include "refs/head/fence.h"
#include "refs/state/namespace_state.h"
#include "replication/follow/source_selection.h"

namespace blobpool::gc {
namespace {

/// True if a repair with losses has written the checkpoint, and no process has mounted the head
/// since. Such a checkpoint directly follows a sequence gap, and its head has no holder.
bool may_lack_follow_rules(const Head& head, const NamespaceSummary& summary) {
  return head.holder.instance_id == 0 && head.holder.lock_identity.empty() && !head.is_drained &&
         summary.find_gap(head.checkpoint.sequence - 1).has_value();
}

Task<Status> record_follower(Job& job, const Registration& follower, const Registration& source,
                             const Head& source_head) {
  Pool& pool = job.get_pool();
  Result<EffectiveHead> current =
      co_await read_head(pool, follower.namespace_id, make_request_options(pool));
  if (has_error(current, ErrorCode::corrupt)) co_return Status();
  CO_RETURN_IF_ERROR(current);
  const Head head = current->get_presumed_head();
  if (head.state == HeadState::retired || head.find_cursor(source.namespace_id) != nullptr)
    co_return Status();
  Result<NamespaceSummary> summary = co_await load_summary(pool, head, Job::kBulkOptions);
  if (has_error(summary, ErrorCode::corrupt)) co_return Status();
  if (has_error(summary, ErrorCode::unproven)) {
    CO_ASSIGN_OR_RETURN(const EffectiveHead next,
                        co_await read_head(pool, head.namespace_id, make_request_options(pool)));
    // An object that the head still names is lost.
    if (next.get_presumed_head().get_log_keys() == head.get_log_keys()) co_return Status();
  }
  CO_RETURN_IF_ERROR(summary);
  const std::shared_ptr<const PoolState> state = pool.get_cached_state();
  summary->apply_transaction({.handovers = state->handovers});
  const SourceSelection selection{*summary, state, follower.name,
                                  summary->get_follow_rules().current};
  bool accepts_unknown_rules = false;
  if (!source.is_diverged() && may_lack_follow_rules(head, *summary)) {
    const MemberHead member{source.name, source_head};
    CO_ASSIGN_OR_RETURN(accepts_unknown_rules, co_await has_only_own_versions(job, member));
  }
  if (!accepts_unknown_rules && make_rule_filters(selection.rules, summary->get_handover_set(),
                                                  *state, follower.name)[source.name]
                                    .is_empty())
    co_return Status();
  if (current->has_live_lease()) {
    co_return make_error(ErrorCode::overloaded,
                         "member={} follows member={}, but has not recorded that in its head yet",
                         follower.name, source.name);
  }
  const FollowCursor cursor = accepts_unknown_rules
                                  ? make_comparison_cursor(*summary, source_head)
                                  : FollowCursor{.source = source.namespace_id,
                                                 .rule_sequence = selection.get_rule_sequence()};
  const auto add_cursor = [&](Head& version) {
    if (version.find_cursor(cursor.source) != nullptr) return;
    version.cursors.insert(
        std::ranges::lower_bound(version.cursors, cursor.source, {}, &FollowCursor::source),
        cursor);
  };
  add_cursor(current->head);
  if (current->unconfirmed) add_cursor(current->unconfirmed->head);
  const HeadState next_state =
      head.state == HeadState::released ? HeadState::released : HeadState::fenced;
  co_return co_await fence_head(pool, *std::move(current), next_state, state->generation,
                                make_request_options(pool));
}

}  // namespace

Task<Result<bool>> has_only_own_versions(Job& job, const MemberHead& source) {
  const Result<SummaryRecords> records =
      co_await scan_member_refs(job, source, [](auto) -> Task<Status> { co_return Status(); });
  if (!records && is_damage_error(records.error())) co_return false;
  CO_RETURN_IF_ERROR(records);
  co_return std::ranges::all_of(records->table_versions, [&](const auto& entry) {
    return entry.version.sequence == 0 || entry.version.origin == source.head.namespace_id;
  });
}

FollowCursor make_comparison_cursor(const NamespaceSummary& summary, const Head& source) {
  // With this sequence the member detects a diverged source, which lacks some of its replicas.
  Sequence seen_sequence = 0;
  for (const std::string& table : summary.get_version_vectors() | std::views::keys)
    seen_sequence = std::max(seen_sequence, summary.get_seen_sequence(table, source.namespace_id));
  // The collector retains no source for a cursor at its end, although other tables may be behind.
  return {.source = source.namespace_id,
          .sequence = seen_sequence == source.get_sequence() ? Sequence() : seen_sequence,
          .rule_sequence = kUnknownRuleSequence};
}

Task<Status> record_pending_followers(Job& job, Registration source, Head source_head) {
  Pool& pool = job.get_pool();
  CO_ASSIGN_OR_RETURN(const PoolState state, co_await pool.read_state(make_request_options(pool)));
  co_return co_await run_in_parallel(job.get_runtime(), state.registrations.size(),
                                     kNamespaceConcurrency, [&](std::size_t index) -> Task<Status> {
                                       const Registration& follower = state.registrations[index];
                                       if (follower.name == source.name) co_return Status();
                                       co_return co_await record_follower(job, follower, source,
                                                                          source_head);
                                     });
}

}  // namespace blobpool::gc
