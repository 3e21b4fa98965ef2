#include "maintenance/repair/cursor_recovery.h"

#include <algorithm>
#include <ranges>

#include "maintenance/pending_followers.h"

namespace blobpool::gc {

Task<Result<std::vector<FollowCursor>>> recover_cursors(Job& job, const Registration& member,
                                                        const RecoveredLog& log,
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
    // The member has followed this namespace, but may have stopped.
    const bool is_logged = log.state.summary.find_cursor(id).has_value();
    bool is_followed = recorded != nullptr || (is_logged && !is_name_reused);
    if (!is_followed && (is_logged || !is_name_reused)) {
      CO_ASSIGN_OR_RETURN(is_followed, co_await has_only_own_versions(job, source));
    }
    report.losses.push_back(fmt::format("any replicas that it lacks of the dropped member={}{}",
                                        source.name,
                                        is_followed ? ", unless its next start follows it" : ""));
    if (!is_followed) continue;
    cursors.push_back(make_comparison_cursor(log.state.summary, source.head));
    if (recorded != nullptr && is_name_reused)
      cursors.back().rule_sequence = recorded->rule_sequence;
  }
  std::ranges::sort(cursors, {}, &FollowCursor::source);
  co_return cursors;
}

}  // namespace blobpool::gc
