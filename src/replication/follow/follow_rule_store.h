#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "pool/pool.h"
#include "refs/commit/commit_queue.h"

namespace blobpool {

/// Returns once every relink that is pending now is durable.
Task<Status> flush_relinks(NamespaceMemory& memory, CommitQueue& commit_queue, TimePoint now);

/// Returns `stored` after a start with `configured`: it loses the rules that the previous start's
/// configuration had and this one lacks, and gains those that only this one has.
StoredFollowRules apply_configuration(StoredFollowRules stored,
                                      const std::vector<FollowRule>& configured);

/// Changes the follow rules in a namespace's log.
///
/// A relink is visible before it is durable, and a restart recovers it only under a durable rule.
/// So a rule is active only once it is durable, and stays durable until its relinks are.
class FollowRuleStore {
 public:
  FollowRuleStore(Pool& pool, NamespaceMemory& memory)
      : pool_(pool), runtime_(pool.get_runtime()), memory_(memory) {}

  [[nodiscard]] const StoredFollowRules& get_stored_rules() const {
    return memory_.get_state().summary.get_follow_rules();
  }
  /// The stored rules, less those that are being removed.
  [[nodiscard]] std::vector<FollowRule> get_active_rules() const;
  [[nodiscard]] bool is_changing() const { return next_rules_.has_value(); }

  /// Retries until `rules` are durable or the lease ends. Calls `apply_active_rules` whenever those
  /// have changed. Requires that no other change is in progress.
  Task<Status> change_rules(std::shared_ptr<CommitQueue> commit_queue, StoredFollowRules rules,
                            std::function<void()> apply_active_rules);

 private:
  /// Clears PoolState::has_all_follow_rules if `rules` lack a stored rule.
  Task<Status> publish_rule_removal(std::vector<FollowRule> rules);

  Pool& pool_;
  Runtime& runtime_;
  NamespaceMemory& memory_;
  std::optional<std::vector<FollowRule>> next_rules_;
};

}  // namespace blobpool
