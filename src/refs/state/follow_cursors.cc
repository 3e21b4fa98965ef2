#include "refs/state/follow_cursors.h"

#include <algorithm>
#include <ranges>

namespace blobpool {

bool FollowCursors::has_other_sources(const Head& head) const {
  if (!followed_sources_) return false;
  const auto is_new = [&](NamespaceId source) {
    const FollowCursor* recorded = head.find_cursor(source);
    const std::optional<FollowCursor> cursor = summary_.find_cursor(source);
    // A first comparison with the source may have logged nothing, and is expensive to repeat.
    return cursor && (recorded == nullptr || is_being_removed(source) ||
                      (recorded->sequence == 0 && cursor->sequence > 0 && relinks_.is_empty()));
  };
  const auto is_obsolete = [&](const FollowCursor& cursor) {
    return !followed_sources_->contains(cursor.source);
  };
  // While relinks are pending, further writes follow anyway.
  return std::ranges::any_of(*followed_sources_, is_new) ||
         (relinks_.is_empty() && std::ranges::any_of(head.cursors, is_obsolete));
}

void FollowCursors::update_head(Head& head) {
  if (!followed_sources_) return;
  // Without a pending relink, the rest of a cursor's progress has changed nothing.
  std::map<NamespaceId, FollowCursor> cursors;
  for (const NamespaceId source : *followed_sources_) {
    if (const auto cursor = summary_.find_cursor(source)) cursors[source] = *cursor;
  }
  for (const QueuedRelink& relink : relinks_.get_relinks() | std::views::reverse) {
    for (const FollowCursor& cursor : relink.previous_cursors) cursors[cursor.source] = cursor;
  }
  removed_sources_.clear();
  for (const FollowCursor& previous : head.cursors) {
    if (!cursors.contains(previous.source)) removed_sources_.insert(previous.source);
  }
  head.cursors.assign_range(cursors | std::views::values);
}

void adopt_cursors(const Head& head, NamespaceSummary& summary) {
  for (const FollowCursor& cursor : head.cursors) {
    const std::optional<FollowCursor> logged = summary.find_cursor(cursor.source);
    if (!logged || logged->sequence < cursor.sequence) {
      summary.set_cursor(cursor);
    }
  }
}

}  // namespace blobpool
