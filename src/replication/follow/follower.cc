#include "replication/follow/follower.h"

#include <algorithm>
#include <ranges>

#include "base/concurrency.h"
#include "base/log.h"
#include "base/retry.h"
#include "base/safety_rule.h"
#include "base/when_all.h"
#include "replication/follow/divergence.h"

namespace blobpool {
namespace {

// How soon a follower finds a source that starts after it.
constexpr Duration kRegistrationPollInterval = 500ms;
constexpr Duration kRuleChangeTimeout = 15s;
// In memory, a source takes about three times its stored size.
constexpr std::uint64_t kMaxSourceCopySize = 64 * kMiB;

std::unexpected<Error> make_source_error(std::string_view subject, const SourceFollower& source) {
  const std::optional<Error>& cause = source.get_error();
  return make_error(ErrorCode::storage_unavailable,
                    "{} depends on source={}, which is unreadable: {}", subject,
                    source.get_statistics().source,
                    cause ? cause->message : "the member has not caught up with it yet");
}

}  // namespace

Follower::Follower(Pool& pool, PeerChannel& channel, Namespace& own_namespace,
                   const MemberOptions& options, ReplicationStatistics& statistics)
    : pool_(pool),
      runtime_(pool.get_runtime()),
      own_namespace_(own_namespace),
      own_name_(options.name),
      configured_rules_(options.follow_rules),
      rule_store_(pool, own_namespace.get_memory()),
      source_blobs_(pool, own_namespace),
      source_copies_(runtime_, kMaxSourceCopySize),
      context_{own_name_,
               pool,
               channel,
               own_namespace.get_memory(),
               source_blobs_,
               fresh_parts_,
               source_copies_,
               statistics,
               std::bind_front(&Follower::merge_source_catalog, this)} {
  pool.get_catalog_client().set_observer(std::bind_front(&Follower::merge_cached_catalog, this));
  context_.memory.set_log_retention(std::bind_front(&Follower::may_have_lost_transactions, this));
  runtime_.spawn(run());
}

Sequence Follower::get_applied_sequence(NamespaceId source) const {
  if (const auto entry = sources_.find(source); entry != sources_.end()) {
    return entry->second->get_cursor().value_or(0);
  }
  return context_.memory.get_state().summary.find_cursor(source).value_or(FollowCursor()).sequence;
}

const SourceFollower* Follower::find_source(NamespaceId source) const {
  const auto entry = sources_.find(source);
  return entry == sources_.end() ? nullptr : entry->second.get();
}

bool Follower::may_gain_sources() const {
  return !unknown_sources_.empty() ||
         std::ranges::any_of(rule_store_.get_stored_rules().current, is_member_pattern);
}

Status Follower::get_table_availability(const std::string& table, TableUse use) const {
  const NamespaceSummary& summary = get_summary();
  for (const Registration& member : diverged_members_) {
    if (summary.depends_on_source(table, member.namespace_id))
      return std::unexpected(make_divergence_error(member.name));
  }
  for (const auto& [id, source] : sources_) {
    if (source->has_caught_up() || !source->get_filter().matches_table(table)) continue;
    // An earlier epoch may have shown a table that the member now lacks. A write may create it.
    const bool is_dependent = summary.depends_on_source(table, id) ||
                              (use != TableUse::write && !source->has_recovered_relinks() &&
                               !summary.get_version_vectors().contains(table));
    // The table has appeared while a source that can have it too was unreadable.
    const bool may_lack_parts = !own_namespace_.was_drained() &&
                                summary.depends_on_source(table, NamespaceSummary::kUnknownSource);
    // A change of the filter starts a new follower, which has not failed yet.
    const bool may_be_unreadable = source->is_unreadable() || !own_namespace_.was_drained();
    if ((may_be_unreadable && own_namespace_.is_live() && is_dependent) ||
        (use == TableUse::list_parts && may_lack_parts)) {
      return make_source_error("table=" + table, *source);
    }
  }
  return {};
}

Status Follower::get_catalog_availability(std::string_view prefix) const {
  if (own_namespace_.was_drained()) return {};
  for (const auto& source : sources_ | std::views::values) {
    if (!source->has_recovered_relinks() && source->get_filter().may_match_prefix(prefix))
      return make_source_error("the list of tables", *source);
  }
  return {};
}

bool Follower::may_have_lost_transactions() const {
  return !own_namespace_.is_live() || !diverged_members_.empty() ||
         std::ranges::any_of(sources_ | std::views::values,
                             &SourceFollower::may_have_lost_transactions);
}

bool Follower::is_replica(const std::string& table) const {
  const std::set<std::string> writers = get_table_writers().get_writers(table);
  return std::ranges::any_of(sources_, [&](const auto& entry) {
    const auto& [id, source] = entry;
    const Registration& registration = *applied_pool_state_->find_registration(id);
    return source->get_filter().matches_table(table) &&
           (writers.contains(registration.name) || get_summary().has_table_from(table, id));
  });
}

Task<Result<bool>> Follower::is_relayed(std::string table) {
  if (!get_table_writers().find_other_writer(table)) co_return false;
  for (const auto& [id, source] : auto(sources_)) {
    if (source->is_stopped() || !source->get_filter().matches_table(table)) continue;
    CO_ASSIGN_OR_RETURN(const bool has_table, co_await source->has_table(table));
    if (has_table) co_return true;
  }
  co_return false;
}

void Follower::describe_status(MemberStatus& status) const {
  const StoredFollowRules& stored = rule_store_.get_stored_rules();
  status.follow_rules =
      configured_rules_ ? apply_configuration(stored, *configured_rules_).current : stored.current;
  status.unknown_sources = unknown_sources_;
  status.statistics.replication = context_.statistics;
  if (const auto& relinks = context_.memory.get_relinks().get_relinks(); !relinks.empty()) {
    status.statistics.replication.uncommitted_relink_age =
        runtime_.get_time() - relinks.front().applied_at;
  }
  for (const auto& source : sources_ | std::views::values) {
    status.statistics.replication.sources.push_back(source->get_statistics());
    if (!status.mount_error && !source->has_caught_up()) status.mount_error = source->get_error();
  }
  for (const Registration& member : pool_.get_cached_state()->registrations) {
    if (!status.mount_error && member.is_diverged())
      status.mount_error = make_divergence_error(member.name);
  }
}

Task<Status> Follower::set_rules(std::vector<FollowRule> rules) {
  co_return co_await store_rules({std::move(rules), rule_store_.get_stored_rules().configured});
}

Task<Status> Follower::configure_rules(std::vector<FollowRule> rules) {
  // A standby applies them when it takes over.
  if (configured_rules_ && !own_namespace_.get_commit_queue()) {
    configured_rules_ = std::move(rules);
    co_return Status();
  }
  co_return co_await store_rules(apply_configuration(rule_store_.get_stored_rules(), rules));
}

Task<Status> Follower::store_rules(StoredFollowRules rules) {
  // The change outlives a caller that times out.
  const Future<Status> result(runtime_);
  const auto try_change = [this, rules = std::move(rules),
                           previous = rule_store_.get_stored_rules()]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto commit_queue, own_namespace_.get_live_commit_queue());
    CO_RETURN_IF_ERROR(check_rule_removal(rules.current));
    if (configured_rules_ || rule_store_.is_changing() ||
        rule_store_.get_stored_rules() != previous) {
      co_return make_error(ErrorCode::overloaded, "another change of the follow rules is pending");
    }
    co_return co_await change_rules(commit_queue, rules);
  };
  runtime_.spawn([result, try_change]() -> Task<> { result.set_value(co_await try_change()); });
  if (co_await result.wait(runtime_.get_time() + kRuleChangeTimeout)) co_return result.get_value();
  co_return make_error(ErrorCode::outcome_unknown, "the follow rules are not durable after {} s",
                       to_seconds(kRuleChangeTimeout));
}

Status Follower::check_rule_removal(const std::vector<FollowRule>& next_rules) const {
  const auto is_kept = [&](const FollowRule& rule) {
    return std::ranges::contains(next_rules, rule);
  };
  if (own_namespace_.was_drained() ||
      std::ranges::all_of(rule_store_.get_stored_rules().current, is_kept))
    return {};
  for (const auto& source : sources_ | std::views::values) {
    if (source->has_caught_up()) continue;
    return make_error(ErrorCode::storage_unavailable,
                      "no follow rule can be removed until the member has caught up with "
                      "source={}; if it is damaged, repair or drop it",
                      source->get_statistics().source);
  }
  return {};
}

Task<Status> Follower::change_rules(std::shared_ptr<CommitQueue> commit_queue,
                                    StoredFollowRules rules) {
  return rule_store_.change_rules(commit_queue, std::move(rules),
                                  [this, commit_queue] { update_sources(commit_queue); });
}

void Follower::stop_following_for(std::span<const std::string> tables, std::uint64_t epoch) {
  for (const std::string& table : tables) copied_moves_.emplace(table, epoch);
  if (commit_queue_ && commit_queue_->get_lease().is_valid()) update_sources(commit_queue_);
}

void Follower::merge_cached_catalog() {
  if (!commit_queue_ || !commit_queue_->get_lease().is_valid()) return;
  apply_catalog_changes(get_summary().select_catalog_changes(
      *pool_.get_catalog_client().get_cached_catalog(), own_name_));
}

void Follower::merge_source_catalog(const Catalog& copy, const TableFilter& filter) {
  Catalog changes = get_summary().select_unknown_entries(
      copy, own_name_, std::bind_front(&TableFilter::matches_table, &filter));
  const bool has_own_claim = std::ranges::any_of(
      changes.tables | std::views::values,
      [&](const TableEntry& entry) { return entry.writers.contains(own_name_); });
  apply_catalog_changes(std::move(changes));
  // The claim may be that of an earlier namespace or history, which the catalog no longer has.
  if (has_own_claim) merge_cached_catalog();
}

// The catalog makes these recoverable, as a source's log does for other relinks. The filters change
// at once, because the source's next transaction may be the first of a linked table.
void Follower::apply_catalog_changes(Catalog changes) {
  if (changes.is_empty()) return;
  commit_queue_->apply_relink({.transaction = {.catalog = std::move(changes)},
                               .is_uploaded = [] { return true; },
                               .applied_at = runtime_.get_time()});
  if (applied_pool_state_ && get_summary().get_link_revision() != applied_link_revision_)
    update_sources(commit_queue_);
}

Task<> Follower::run() {
  while (true) {
    co_await context_.memory.get_change_condition().wait_until(
        [&] { return own_namespace_.get_commit_queue() != nullptr; });
    co_await follow_sources(own_namespace_.get_commit_queue());
  }
}

Task<> Follower::follow_sources(std::shared_ptr<CommitQueue> commit_queue) {
  const Lease& lease = commit_queue->get_lease();
  Condition& changed = context_.memory.get_change_condition();
  const auto read_registrations = [&]() -> Task<Status> {
    if (!lease.is_valid()) co_return Status();
    CO_RETURN_IF_ERROR(co_await pool_.read_state(pool_.make_request_options()));
    co_return Status();
  };
  const auto list_tables = [this] {
    return get_summary().get_version_vectors() | std::views::keys |
           std::ranges::to<std::set<std::string>>();
  };
  const std::set<std::string> mounted_tables = list_tables();
  sources_.clear();
  copied_moves_.clear();
  commit_queue_.reset();
  applied_pool_state_.reset();
  co_await changed.wait_until([&] { return !rule_store_.is_changing(); });
  const StoredFollowRules stored = rule_store_.get_stored_rules();
  const StoredFollowRules rules =
      configured_rules_ ? apply_configuration(stored, *configured_rules_) : stored;
  const auto read_pool = [&] {
    return when_all(runtime_, read_registrations(), bind_namespace(pool_, own_name_, lease));
  };
  std::ignore = co_await retry_operation(runtime_, make_endless_retry("follow_failed"), read_pool);
  if (!lease.is_valid()) co_return;
  commit_queue_ = commit_queue;
  // A restored head can lack a move.
  merge_cached_catalog();
  // After a crash, a rule that the configuration removes must first recover what it had relinked.
  bool can_change_rules = rules == stored || own_namespace_.was_drained() ||
                          !runtime_.is_enforced(SafetyRule::catch_up_before_rule_change);

  while (lease.is_valid()) {
    if (configured_rules_ && can_change_rules && check_rule_removal(rules.current)) {
      if (!co_await change_rules(commit_queue, rules)) break;
      configured_rules_.reset();
    }
    update_sources(commit_queue);
    const auto has_recovered = [&] {
      return std::ranges::all_of(sources_ | std::views::values, &SourceFollower::has_caught_up);
    };
    const auto needs_update = [&] {
      return !lease.is_valid() || !are_sources_current() ||
             (!own_namespace_.was_drained() && has_recovered()) ||
             (!own_namespace_.is_live() && has_caught_up());
    };
    const TimePoint poll_time =
        unknown_sources_.empty() ? kNoDeadline : runtime_.get_time() + kRegistrationPollInterval;
    if (!co_await changed.wait_until(needs_update, poll_time)) {
      std::ignore = co_await retry_operation(runtime_, make_endless_retry("follow_failed"),
                                             read_registrations);
    } else if (lease.is_valid() && are_sources_current()) {
      can_change_rules = true;
      if (has_recovered()) own_namespace_.mark_relinks_recovered();
      context_.memory.set_incomplete(!own_namespace_.was_drained());
      if (!own_namespace_.was_drained() && !own_namespace_.is_live()) {
        std::set<std::string> tables = list_tables();
        std::erase_if(tables,
                      [&](const std::string& table) { return mounted_tables.contains(table); });
        context_.memory.mark_incomplete_tables(std::move(tables));
      }
      if (!configured_rules_ || !check_rule_removal(rules.current)) own_namespace_.mark_caught_up();
      changed.notify_all();
    }
  }
}

bool Follower::are_sources_current() const {
  return pool_.get_cached_state() == applied_pool_state_ &&
         get_summary().get_link_revision() == applied_link_revision_;
}

void Follower::update_sources(const std::shared_ptr<CommitQueue>& commit_queue) {
  const std::shared_ptr<const PoolState> state = pool_.get_cached_state();
  const Catalog& catalog = get_summary().get_catalog();
  bool is_changed = applied_link_revision_ != get_summary().get_link_revision();
  applied_link_revision_ = get_summary().get_link_revision();
  applied_pool_state_ = state;
  std::erase_if(copied_moves_, [&](const auto& move) {
    const TableEntry* entry = catalog.find_entry(move.first);
    return entry == nullptr || !entry->moves.contains(own_name_);
  });

  const std::vector<FollowRule> rules = rule_store_.get_active_rules();
  const SourceFilters filters =
      make_source_filters(rules, get_summary(), *state, own_name_, copied_moves_);
  auto previous_sources = std::exchange(sources_, {});
  diverged_members_.clear();
  for (const Registration& registration : state->registrations) {
    if (registration.is_diverged() && registration.namespace_id != own_namespace_.get_id())
      diverged_members_.push_back(registration);
    const auto filter = filters.find(registration.name);
    if (filter == filters.end() || filter->second.is_empty() || registration.is_dropped) continue;
    const NamespaceId id = registration.namespace_id;
    if (const auto previous = previous_sources.find(id);
        previous != previous_sources.end() &&
        previous->second->get_filter().get_checksum() == filter->second.get_checksum()) {
      previous->second->set_filter(filter->second);
      sources_.insert(previous_sources.extract(previous));
      continue;
    }
    auto source =
        std::make_shared<SourceFollower>(context_, commit_queue, registration, filter->second);
    sources_.emplace(id, source);
    is_changed = true;
    runtime_.spawn([source] { return source->run(); });
    if (!own_namespace_.is_live()) runtime_.spawn([source] { return source->detect_stall(); });
  }
  for (const auto& source : previous_sources | std::views::values) source->stop();
  std::set<NamespaceId> followed_sources;
  for (const auto& [id, source] : sources_) {
    if (!source->is_stopped()) followed_sources.insert(id);
  }
  context_.memory.get_cursors().set_followed_sources(std::move(followed_sources));
  commit_queue->notify_work();

  const auto previous_unknown_sources =
      std::exchange(unknown_sources_, list_unknown_sources(filters, rules, catalog, *state));
  if (is_changed || !previous_sources.empty() || unknown_sources_ != previous_unknown_sources) {
    observer_();
  }
  context_.memory.get_change_condition().notify_all();
}

bool Follower::has_caught_up() const {
  const auto is_decided = [](const auto& source) {
    return source->has_caught_up() || source->is_unreadable();
  };
  return std::ranges::all_of(sources_ | std::views::values, is_decided) ||
         !runtime_.is_enforced(SafetyRule::catch_up_before_live);
}

}  // namespace blobpool
