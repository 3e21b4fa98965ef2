#include "simulation/checkers/replication_checker.h"

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {
namespace {

RefSet get_refs_of_changed_tables(const RefCatalog& catalog, const Transaction& transaction) {
  RefSet refs;
  transaction.visit_refs([&](const NamedRef& ref) { refs |= catalog.get_table_refs(ref.table); });
  for (const SkippedVersions& skipped : transaction.skipped_versions) {
    refs |= catalog.get_table_refs(skipped.table);
  }
  return refs;
}

/// Omits the rules that the last change has added for a source that may have been followed: relinks
/// that were made during the change can be committed after it.
StoredFollowRules get_established_rules(const NamespaceHistory& follower, const std::string& source,
                                        bool has_promotion) {
  StoredFollowRules rules = follower.states.back().follow_rules;
  for (const CommittedState& state : follower.states | std::views::reverse) {
    const std::vector<FollowRule>& previous = state.follow_rules.current;
    if (previous == rules.current) continue;
    if (std::ranges::contains(previous, source, &FollowRule::member) || has_promotion)
      remove_other_rules(rules.current, previous);
    break;
  }
  return rules;
}

/// The refs that their origin has lost in a rollback. A relay drops them at its next comparison of
/// whole states, or at the reissue. Incidents::restore_earlier_head() checks that none remains.
RefSet find_lost_refs(const PoolHistory& history) {
  RefSet lost;
  for (const auto& [id, origin] : history.namespaces) {
    if (origin.lost_states.empty()) continue;
    RefSet absent = origin.lost_states.rbegin()->second.seen;
    for (const RefState& state : origin.states) absent &= ~state.live;
    for (const RefId ref : history.catalog.list_ids(absent)) {
      if (history.catalog.get_ref(ref).ref.version.origin == id) lost.set(ref);
    }
  }
  return lost;
}

}  // namespace

void check_replicated_transaction(Recorder& recorder, PoolHistory& history,
                                  NamespaceHistory& follower, const ProcessHistory& writer,
                                  const Transaction& transaction, const FollowCursor& cursor) {
  NamespaceHistory& source = history.namespaces.at(cursor.source);
  recorder.record_event("    relinked from {}:{}", source.member, cursor.sequence);
  const StateIndex index = source.find_index(cursor.sequence);
  const auto lost_state = source.lost_states.find(cursor.sequence);
  const CommittedState& source_state =
      lost_state == source.lost_states.end() ? source.states.at(index) : lost_state->second;
  if (source_state.sequence != cursor.sequence || index >= source.get_visible_states().size()) {
    recorder.report_violation("uncommitted_transaction_replicated", "member={} source={}:{}",
                              follower.member, source.member, cursor.sequence);
    return;
  }
  source.published_index = std::max(source.published_index, index);

  CommittedState& current = follower.states.back();
  RefSet mask = get_refs_of_changed_tables(history.catalog, transaction) &
                history.catalog.select_tables([&](const std::string& table) {
                  return list_permitted_sources(current.follow_rules.current,
                                                history.table_catalogs, follower.member, table)
                      .contains(source.member);
                });
  const StoredFollowRules rules =
      get_established_rules(follower, source.member, history.has_promotion());
  mask |= history.catalog.select_tables([&](const std::string& table) {
    return !cursor.is_partial && writer.is_surely_following(rules, source.member, table);
  });
  const RefState& previous = follower.states.at(follower.get_last_index() - 1);
  const RefState expected = previous.merge_with(source_state, mask);
  current.seen = expected.seen;
  if (((expected.live ^ current.live) & ~find_lost_refs(history)).none()) return;
  recorder.report_violation("wrong_replication", "member={} source={}:{} missing={} unexpected={}",
                            follower.member, source.member, cursor.sequence,
                            history.catalog.describe_refs(expected.live & ~current.live),
                            history.catalog.describe_refs(current.live & ~expected.live));
}

void check_follow_rules(Recorder& recorder, const NamespaceHistory& own,
                        const ProcessHistory& writer) {
  const StoredFollowRules& previous = own.states.at(own.get_last_index() - 1).follow_rules;
  const auto is_stored = std::bind_front(are_equivalent, own.states.back().follow_rules.current);
  if (is_stored(apply_configured_rules(previous, writer.configured_rules)) ||
      std::ranges::any_of(writer.requested_rules, is_stored)) {
    return;
  }
  recorder.report_violation("unrequested_follow_rules", "process={}", writer.name);
}

std::string find_lag(const PoolHistory& history, const NamespaceHistory& follower) {
  const CommittedState& state = follower.states.back();
  const std::vector<FollowRule>& rules = state.follow_rules.current;
  for (const NamespaceHistory& source : history.namespaces | std::views::values) {
    if (source.is_retired()) continue;
    const RefSet followed = history.catalog.select_tables([&](const std::string& table) {
      const auto is_linked = [&](const FollowLink& link) {
        return link.source == source.member &&
               (link.followed == follower.member || is_followed(rules, link.followed, table));
      };
      const TableEntry* entry = history.table_catalogs.back().find_entry(table);
      return is_followed(rules, source.member, table) ||
             (entry != nullptr && std::ranges::any_of(entry->links, is_linked));
    });
    RefSet difference = state.merge_with(source.states.back(), followed).live ^ state.live;
    for (const auto& [id, manifest] : source.manifests) {
      const auto replica = follower.manifests.find(id);
      if (followed[id] && replica != follower.manifests.end() && replica->second < manifest)
        difference.set(id);
    }
    if (difference.any()) {
      return fmt::format("member={} lags behind source={} in refs={}", follower.member,
                         source.member, history.catalog.describe_refs(difference));
    }
  }
  return {};
}

}  // namespace blobpool::simulation
