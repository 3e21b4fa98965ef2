#pragma once

#include "replication/follow/relink_applier.h"

namespace blobpool {

/// Catches up with a source whose log cannot be replayed, by comparing whole states.
class StateResynchronizer {
 public:
  StateResynchronizer(const FollowContext& context, const Registration& source,
                      RelinkApplier& applier)
      : context_(context), source_(source), applier_(applier) {}

  /// Moves the cursor as far as another source's comparison in progress brings it. False if none
  /// does.
  Task<Result<bool>> inherit_cursor(const Head& head);
  /// Applies nothing if the source has diverged, and then fails.
  Task<Status> resynchronize_state(const Head& head);
  /// True if the member's next holder could start from a lost transaction of the source.
  [[nodiscard]] bool has_lost_durable_cursor() const;

 private:
  /// True if `source` lacks transactions that this member has applied and no repair has undone.
  Task<Result<bool>> has_diverged(const NamespaceState& source);
  /// Returns whether it has applied the state.
  Task<Result<bool>> merge_head(const Head& head);
  Task<Status> merge_state(const Head& head, const NamespaceState& source);

  const FollowContext& context_;
  const Registration& source_;
  RelinkApplier& applier_;
  Runtime& runtime_ = context_.pool.get_runtime();
  CommitQueue& commit_queue_ = applier_.get_commit_queue();
  std::uint64_t filter_checksum_ = applier_.make_cursor({}).filter_checksum;
  std::optional<Sequence> lost_sequence_;
};

}  // namespace blobpool
