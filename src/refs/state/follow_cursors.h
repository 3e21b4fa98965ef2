#pragma once

#include <map>
#include <optional>
#include <set>

#include "format/head.h"
#include "refs/commit/relink_queue.h"
#include "refs/state/namespace_summary.h"

namespace blobpool {

/// Derives the cursors that a member's heads record from those in its memory, which also cover the
/// pending relinks.
class FollowCursors {
 public:
  FollowCursors(const NamespaceSummary& summary, const RelinkQueue& relinks)
      : summary_(summary), relinks_(relinks) {}

  /// Sets the sources for which heads record a cursor. Until the first call they keep theirs.
  void set_followed_sources(std::set<NamespaceId> sources) {
    followed_sources_ = std::move(sources);
  }
  /// Call it at each mount: another process may have added a cursor to the head since the last one.
  void reset_followed_sources() {
    followed_sources_.reset();
    removed_sources_.clear();
  }
  /// True if the next version of `head` must add, start or remove a cursor.
  [[nodiscard]] bool has_other_sources(const Head& head) const;
  /// Updates the cursors of a head that is about to be written. They cover only confirmed batches.
  void update_head(Head& head);
  /// True if the last update_head() has removed the cursor of `source`.
  [[nodiscard]] bool is_being_removed(NamespaceId source) const {
    return removed_sources_.contains(source);
  }

 private:
  const NamespaceSummary& summary_;
  const RelinkQueue& relinks_;
  std::optional<std::set<NamespaceId>> followed_sources_;
  std::set<NamespaceId> removed_sources_;
};

/// Takes the progress over transactions that changed nothing, which the log lacks, from `head`.
void adopt_cursors(const Head& head, NamespaceSummary& summary);

}  // namespace blobpool
