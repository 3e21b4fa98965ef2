#include "replication/follow/rollback_recovery.h"

#include <ranges>

#include "base/log.h"
#include "base/retry.h"
#include "base/safety_rule.h"

namespace blobpool {
namespace {

// By then a running follower has recorded its cursor in its head.
constexpr Duration kCheckDelay = 5s;
// For a follower that reaches no peer, and has applied lost transactions only in its memory.
constexpr Duration kFullCheckInterval = 10min;
constexpr Duration kEpochPollInterval = 1s;

/// The origins whose refs a member reissues in each table.
using TableOrigins = std::map<std::string, std::set<NamespaceId>>;

}  // namespace

RollbackRecovery::RollbackRecovery(Pool& pool, Namespace& own_namespace, const Follower& follower)
    : pool_(pool),
      runtime_(pool.get_runtime()),
      own_namespace_(own_namespace),
      memory_(own_namespace.get_memory()),
      follower_(follower),
      has_report_(runtime_) {
  runtime_.spawn(run_reissues());
  runtime_.spawn(watch_cursors());
}

void RollbackRecovery::report_lost_sequence(Sequence sequence) {
  if (!runtime_.is_enforced(SafetyRule::reissue_after_rollback)) return;
  lost_sequence_ = std::max(lost_sequence_, sequence);
  if (sequence > 0) has_report_.notify_all();
}

Task<> RollbackRecovery::run_reissues() {
  while (true) {
    co_await has_report_.wait_until(
        [&] { return lost_sequence_ > memory_.get_state().summary.get_reissued_sequence(); });
    log_event(LogLevel::error, "history_rolled_back",
              "a follower has applied sequence={}, which the head lacks; reissuing every ref",
              lost_sequence_);
    runtime_.record_probe("refs_reissued");
    std::ignore = co_await retry_operation(runtime_, make_endless_retry("reissue_failed"),
                                           [&] { return reissue_refs(lost_sequence_); });
  }
}

Task<Status> RollbackRecovery::reissue_refs(Sequence lost_sequence) {
  // A member that follows its followers has recovered the lost transactions once it is live.
  CO_ASSIGN_OR_RETURN(const auto commit_queue, own_namespace_.get_live_commit_queue());
  memory_.reserve_sequences(lost_sequence);
  const NamespaceState& state = memory_.get_state();
  std::vector<TableOrigins> steps(1);
  std::size_t change_count = 0;
  for (const auto& [table, vector] : state.summary.get_version_vectors()) {
    if (change_count >= commit_queue->get_limits().max_atomic_change_count) {
      steps.emplace_back();
      change_count = 0;
    }
    for (const NamespaceId origin : vector | std::views::keys) {
      if (!follower_.get_table_writers().is_own_origin(table, origin)) continue;
      steps.back()[table].insert(origin);
      change_count += 2 * state.refs.get_table(table).ref_count;
    }
  }
  for (const TableOrigins& step : steps) {
    const auto build = [step, lost_sequence,
                        is_last = &step == &steps.back()](TransactionBuilder& builder) {
      for (const auto& [table, origins] : step) builder.reissue_refs(table, origins, lost_sequence);
      if (is_last) builder.set_reissued_sequence(lost_sequence);
      return Status();
    };
    CO_RETURN_IF_ERROR(co_await commit_queue->commit({.build = build}));
  }
  co_return Status();
}

Task<> RollbackRecovery::watch_cursors() {
  SequenceGap checked_gap;
  TimePoint check_time = kNoDeadline;
  TimePoint full_check_time = kNoDeadline;
  // A follower that has noticed a rollback applies nothing, and may be unable to report it for a
  // while.
  std::map<NamespaceId, Sequence> unverified_cursors;
  while (true) {
    co_await runtime_.sleep_for(kEpochPollInterval);
    if (!own_namespace_.get_commit_queue()) continue;
    const TimePoint now = runtime_.get_time();
    if (std::exchange(checked_gap, memory_.get_skipped_sequences()) !=
        memory_.get_skipped_sequences()) {
      full_check_time = check_time = now + kCheckDelay;
    }
    if (now < check_time) continue;
    if (now >= full_check_time) {
      full_check_time = now + kFullCheckInterval;
      for (const Registration& registration : pool_.get_cached_state()->registrations) {
        unverified_cursors[registration.namespace_id] = 0;
      }
      unverified_cursors.erase(own_namespace_.get_id().value());
    }
    for (const auto& [member, sequence] : std::exchange(unverified_cursors, {})) {
      std::optional<Sequence> current = sequence;
      if (sequence == 0 || sequence != memory_.get_state().sequence)
        current = co_await check_cursor(member, checked_gap);
      if (current) unverified_cursors[member] = *current;
    }
    check_time = runtime_.get_time() + kCheckDelay;
  }
}

Task<std::optional<Sequence>> RollbackRecovery::check_cursor(NamespaceId member, SequenceGap gap) {
  const NamespaceId own_id = own_namespace_.get_id().value();
  const Result<EffectiveHead> current = co_await read_head(
      pool_, member,
      {RequestClass::background, runtime_.get_time() + pool_.get_config().lease_ttl});
  // A denied or corrupted read can succeed later too.
  if (!current && pool_.get_cached_state()->find_registration(member) != nullptr)
    co_return Sequence();
  const FollowCursor* cursor = current ? current->head.find_cursor(own_id) : nullptr;
  if (cursor == nullptr) co_return std::nullopt;
  report_lost_sequence(gap.contains(cursor->sequence) ? cursor->sequence : cursor->lost_sequence);
  if (cursor->sequence > gap.last_sequence || current->head.state == HeadState::retired)
    co_return std::nullopt;
  co_return cursor->sequence;
}

}  // namespace blobpool
