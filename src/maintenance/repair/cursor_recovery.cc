#include "maintenance/repair/cursor_recovery.h"

#include <algorithm>
#include <ranges>

#include "maintenance/pending_followers.h"

namespace blobpool::gc {

Task<Result<std::vector<FollowCursor>>> recover_cursors(Job& job, const Registration& member,
                                                        const RecoveredLog& log,
                                                        bool is_head_current,
                                                        RepairedNamespace& report) {
  std::vector<FollowCursor> cursors;
  if (member.is_dropped) co_return cursors;
  CO_ASSIGN_OR_RETURN(const PoolState state, co_await job.send_request([&](RequestOptions options) {
    return job.get_pool().read_state(options);
  }));
  CO_ASSIGN_OR_RETURN(const HeadSet heads, co_await read_heads(job, state));
  for (const auto& [registration, source] : std::views::zip(state.registrations, heads)) {
    // Dropping a diverged member discards its history in favour of its followers' state.
    if (registration.diverged_sequence > registration.repaired_sequence) continue;
    if (!source.is_retired() || source.head.get_sequence() == 0 ||
        !is_in_window(source.head.generation, state.generation))
      continue;
    const NamespaceId id = source.head.namespace_id;
    const FollowCursor* recorded = log.head ? log.head->find_cursor(id) : nullptr;
    if (log.losses.empty()) {
      if (recorded != nullptr) cursors.push_back(*recorded);
      continue;
    }
    // Rules and handovers select a source by name, so they may concern a later namespace.
    const bool is_name_reused = state.find_registration(source.name) != &registration;
    bool accepts_unknown_rules = false;
    if (!is_name_reused || log.state.summary.find_cursor(id)) {
      CO_ASSIGN_OR_RETURN(accepts_unknown_rules, co_await has_only_own_versions(job, source));
    }
    // A cursor in the log, or in an earlier head, can outlive its rule.
    const bool is_followed = accepts_unknown_rules || (recorded != nullptr && is_head_current);
    report.losses.push_back(fmt::format("any replicas that it lacks of the dropped member={}{}",
                                        source.name,
                                        is_followed ? ", unless its next start follows it" : ""));
    if (!is_followed) continue;
    cursors.push_back(make_comparison_cursor(log.state.summary, source.head));
    if (!accepts_unknown_rules) cursors.back().rule_sequence = recorded->rule_sequence;
  }
  std::ranges::sort(cursors, {}, &FollowCursor::source);
  co_return cursors;
}

}  // namespace blobpool::gc
