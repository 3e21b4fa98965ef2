#include "replication/follow/follow_rule_store.h"

#include <algorithm>

#include "base/errors.h"
#include "base/retry.h"

namespace blobpool {

Task<Status> flush_relinks(NamespaceMemory& memory, CommitQueue& commit_queue, TimePoint now) {
  const auto get_oldest = [&]() -> const QueuedRelink* {
    const std::deque<QueuedRelink>& relinks = memory.get_relinks().get_relinks();
    return relinks.empty() || relinks.front().applied_at > now ? nullptr : &relinks.front();
  };
  while (get_oldest() != nullptr) {
    co_await memory.get_change_condition().wait_until([&] {
      return get_oldest() == nullptr || get_oldest()->is_uploaded() ||
             !commit_queue.get_lease().is_valid();
    });
    // Any request opens a batch at once, and every batch starts with the relinks.
    CO_RETURN_IF_ERROR(
        co_await commit_queue.commit({.build = [](TransactionBuilder&) { return Status(); }}));
  }
  co_return commit_queue.get_lease().check_validity();
}

StoredFollowRules apply_configuration(StoredFollowRules stored,
                                      const std::vector<FollowRule>& configured) {
  for (const FollowRule& rule : stored.configured) {
    if (!std::ranges::contains(configured, rule)) std::erase(stored.current, rule);
  }
  for (const FollowRule& rule : configured) {
    if (!std::ranges::contains(stored.configured, rule) &&
        !std::ranges::contains(stored.current, rule)) {
      stored.current.push_back(rule);
    }
  }
  stored.configured = configured;
  return stored;
}

std::vector<FollowRule> FollowRuleStore::get_active_rules() const {
  std::vector<FollowRule> rules = get_stored_rules().current;
  std::erase_if(rules, [&](const FollowRule& rule) {
    return next_rules_ && !std::ranges::contains(*next_rules_, rule);
  });
  return rules;
}

Task<Status> FollowRuleStore::publish_rule_removal(std::vector<FollowRule> rules) {
  const auto is_kept = [&](const FollowRule& rule) { return std::ranges::contains(rules, rule); };
  if (!pool_.get_cached_state()->has_all_follow_rules ||
      std::ranges::all_of(get_stored_rules().current, is_kept))
    co_return Status();
  const auto clear_flag = [](PoolState& state) -> Result<bool> {
    return std::exchange(state.has_all_follow_rules, false);
  };
  CO_RETURN_IF_ERROR(co_await pool_.update_state(clear_flag, pool_.make_request_options()));
  co_return Status();
}

Task<Status> FollowRuleStore::change_rules(std::shared_ptr<CommitQueue> commit_queue,
                                           StoredFollowRules rules,
                                           std::function<void()> apply_active_rules) {
  BLOBPOOL_ASSERT(!is_changing());
  const Lease& lease = commit_queue->get_lease();
  next_rules_ = rules.current;
  apply_active_rules();
  std::ignore = co_await retry_operation(
      runtime_, make_endless_retry("follow_rule_change_failed"), [&]() -> Task<Status> {
        if (!lease.is_valid() || get_stored_rules() == rules) co_return Status();
        CO_RETURN_IF_ERROR(co_await publish_rule_removal(rules.current));
        CO_RETURN_IF_ERROR(co_await flush_relinks(memory_, *commit_queue, runtime_.get_time()));
        const auto build = [rules](TransactionBuilder& builder) {
          builder.set_follow_rules(rules);
          return Status();
        };
        CO_RETURN_IF_ERROR(co_await commit_queue->commit({.build = build}));
        co_return Status();
      });
  next_rules_.reset();
  memory_.get_change_condition().notify_all();
  if (!lease.is_valid()) {
    co_return make_error(ErrorCode::outcome_unknown,
                         "the lease ended during the change of the follow rules");
  }
  apply_active_rules();
  co_return Status();
}

}  // namespace blobpool
