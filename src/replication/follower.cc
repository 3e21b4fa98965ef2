#include "replication/follower.h"

#include <algorithm>
#include <ranges>

#include "base/concurrency.h"
#include "base/log.h"

namespace blobpool {
namespace {

// How soon a follower finds a source that starts after it.
constexpr Duration kRegistrationPollInterval = 500ms;
constexpr Duration kRuleChangeTimeout = 15s;
// In memory, a source takes about three times its stored size.
constexpr std::uint64_t kMaxSourceCopySize = 64 * kMiB;

}  // namespace

Follower::Follower(Pool& pool, PeerChannel& channel, Namespace& own_namespace,
                   std::vector<FollowRule> rules, ReplicationStatistics& statistics)
    : pool_(pool),
      runtime_(pool.get_runtime()),
      own_namespace_(own_namespace),
      rules_(std::move(rules)),
      source_blobs_(pool, own_namespace),
      source_copies_(runtime_, kMaxSourceCopySize),
      context_{pool,          channel,        own_namespace.get_memory(),
               source_blobs_, source_copies_, statistics} {
  runtime_.spawn(run());
}

Result<std::shared_ptr<CommitQueue>> Follower::get_live_commit_queue() const {
  if (live_commit_queue_ && live_commit_queue_->get_lease().is_valid()) return live_commit_queue_;
  return make_error(
      ErrorCode::not_mounted, "the member {}",
      own_namespace_.get_commit_queue() ? "is catching up with its sources" : "has no lease");
}

Sequence Follower::get_applied_sequence(NamespaceId source) const {
  if (const auto entry = sources_.find(source); entry != sources_.end()) {
    return entry->second->get_cursor().value_or(0);
  }
  return context_.memory.get_state().summary.find_cursor(source).value_or(FollowCursor()).sequence;
}

void Follower::describe_status(MemberStatus& status) const {
  if (status.state == MemberState::live && !get_live_commit_queue()) {
    status.state = status.lease_lapse_count > 0 ? MemberState::lapsed : MemberState::mounting;
  }
  status.follow_rules = rules_;
  status.statistics.replication = context_.statistics;
  for (const auto& source : sources_ | std::views::values) {
    status.statistics.replication.sources.push_back(source->get_statistics());
    if (!status.mount_error && !source->has_caught_up()) status.mount_error = source->get_error();
  }
}

Task<Status> Follower::set_rules(std::vector<FollowRule> rules) {
  rules_ = std::move(rules);
  NamespaceMemory& memory = context_.memory;
  memory.get_changed().notify_all();
  const std::shared_ptr<CommitQueue> commit_queue = own_namespace_.get_commit_queue();
  if (commit_queue) update_sources(commit_queue);
  const TimePoint change_time = runtime_.get_time();
  const auto is_durable = [&] {
    const auto& relinks = memory.get_relinks().get_relinks();
    return relinks.empty() || relinks.front().applied_at > change_time;
  };
  if (co_await memory.get_changed().wait_until(is_durable, change_time + kRuleChangeTimeout)) {
    co_return Status();
  }
  co_return make_error(ErrorCode::outcome_unknown,
                       "the rules have changed, but earlier relinks are not durable yet");
}

Task<> Follower::run() {
  while (true) {
    co_await context_.memory.get_changed().wait_until(
        [&] { return own_namespace_.get_commit_queue() != nullptr; });
    co_await follow_sources(own_namespace_.get_commit_queue());
    live_commit_queue_.reset();
  }
}

Task<> Follower::follow_sources(std::shared_ptr<CommitQueue> commit_queue) {
  const Lease& lease = commit_queue->get_lease();
  Condition& changed = context_.memory.get_changed();
  const auto read_registrations = [&]() -> Task<Status> {
    if (rules_.empty() || !lease.is_valid()) co_return Status();
    CO_RETURN_IF_ERROR(co_await pool_.read_state(
        {.deadline = runtime_.get_time() + pool_.get_config().lease_ttl / 2}));
    co_return Status();
  };
  sources_.clear();
  co_await retry_forever(runtime_, "follow_failed", read_registrations);

  while (lease.is_valid()) {
    const bool has_all_sources = update_sources(commit_queue);
    const auto state = pool_.get_cached_state();
    const std::vector<FollowRule> rules = rules_;
    const auto needs_update = [&] {
      if (!live_commit_queue_ && has_caught_up()) {
        live_commit_queue_ = commit_queue;
        changed.notify_all();
      }
      return !lease.is_valid() || pool_.get_cached_state() != state || rules_ != rules;
    };
    const TimePoint poll_time =
        has_all_sources ? kNoDeadline : runtime_.get_time() + kRegistrationPollInterval;
    if (!co_await changed.wait_until(needs_update, poll_time)) {
      co_await retry_forever(runtime_, "follow_failed", read_registrations);
    }
  }
}

bool Follower::update_sources(const std::shared_ptr<CommitQueue>& commit_queue) {
  std::map<std::string, TableFilter> filters;
  for (const FollowRule& rule : rules_) filters[rule.member].patterns.insert(rule.table_pattern);

  const std::shared_ptr<const PoolState> state = pool_.get_cached_state();
  auto previous_sources = std::exchange(sources_, {});
  for (const Registration& registration : state->registrations) {
    const auto filter = filters.find(registration.name);
    if (filter == filters.end()) continue;
    const auto previous = previous_sources.find(registration.namespace_id);
    if (previous != previous_sources.end() && previous->second->get_filter() == filter->second) {
      sources_.insert(previous_sources.extract(previous));
      continue;
    }
    auto source =
        std::make_shared<SourceFollower>(context_, commit_queue, registration, filter->second);
    sources_.emplace(registration.namespace_id, source);
    runtime_.spawn([source] { return source->run(); });
  }
  for (const auto& source : previous_sources | std::views::values) source->stop();
  context_.memory.set_followed_sources(sources_ | std::views::keys | std::ranges::to<std::set>());
  commit_queue->notify_work();
  return std::ranges::all_of(filters | std::views::keys, [&](const std::string& member) {
    return state->find_registration(member) != nullptr;
  });
}

bool Follower::has_caught_up() const {
  return std::ranges::all_of(sources_ | std::views::values, &SourceFollower::has_caught_up) ||
         !runtime_.is_enforced(SafetyRule::catch_up_before_live);
}

}  // namespace blobpool
