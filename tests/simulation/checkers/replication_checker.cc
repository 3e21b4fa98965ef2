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
StoredFollowRules get_established_rules(const NamespaceHistory& follower,
                                        const std::string& source) {
  StoredFollowRules rules = follower.states.back().follow_rules;
  for (const CommittedState& state : follower.states | std::views::reverse) {
    const std::vector<FollowRule>& previous = state.follow_rules.current;
    if (previous == rules.current) continue;
    if (std::ranges::contains(previous, source, &FollowRule::member) || !state.handovers.empty())
      remove_other_rules(rules.current, previous);
    break;
  }
  return rules;
}

/// The refs that a rollback has lost, and whose origin has since given their table a version that
/// `state` has seen. The reissue drops them, but a comparison of whole states does so earlier.
RefSet find_superseded_refs(const PoolHistory& history, const RefState& state) {
  const RefCatalog& catalog = history.catalog;
  RefSet superseded;
  for (const auto& [id, origin] : history.namespaces) {
    if (origin.lost_states.empty()) continue;
    for (const RefId later : catalog.list_ids(state.seen & origin.states.back().seen)) {
      const NamedRef& named = catalog.get_ref(later);
      if (named.ref.version.origin != id) continue;
      superseded |= catalog.select_versions(named.table, named.ref.version) &
                    ~origin.states.at(origin.find_index(named.ref.version.sequence)).seen;
    }
  }
  return superseded;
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
  const std::vector<Handover> handovers = history.list_handovers();
  // A new follower takes nothing from a dropped member.
  const std::vector<FollowRule>& permitted_rules =
      source.is_retired() ? source.rules_at_retirement[follower.id] : current.follow_rules.current;
  RefSet mask = get_refs_of_changed_tables(history.catalog, transaction) &
                history.catalog.select_tables([&](const std::string& table) {
                  return list_permitted_sources(permitted_rules, handovers, follower.member, table)
                      .contains(source.member);
                });
  const StoredFollowRules rules = get_established_rules(follower, source.member);
  mask |= history.catalog.select_tables([&](const std::string& table) {
    return !cursor.is_partial && writer.is_surely_following(rules, source.member, table);
  });
  const RefState expected =
      follower.states.at(follower.get_last_index() - 1).merge_with(source_state, mask);
  current.seen = expected.seen;
  const RefSet optional_refs = expected.live & find_superseded_refs(history, expected);
  if (((expected.live ^ current.live) & ~optional_refs).none()) return;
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

bool has_converged(const PoolHistory& history, const NamespaceHistory& follower) {
  const CommittedState& state = follower.states.back();
  const std::vector<Handover> handovers = history.list_handovers();
  return std::ranges::all_of(
      history.namespaces | std::views::values, [&](const NamespaceHistory& source) {
        if (source.is_retired()) return true;
        const RefSet followed = history.catalog.select_tables([&](const std::string& table) {
          return is_followed(state.follow_rules.current, source.member, table) ||
                 std::ranges::any_of(handovers, [&](const Handover& handover) {
                   return handover.new_writer == source.member && is_covered(handover, table) &&
                          (handover.old_writer == follower.member ||
                           is_followed(state.follow_rules.current, handover.old_writer, table));
                 });
        });
        const auto is_relocated = [&](const auto& entry) {
          const auto replica = follower.manifests.find(entry.first);
          return !followed[entry.first] || replica == follower.manifests.end() ||
                 replica->second >= entry.second;
        };
        return state.merge_with(source.states.back(), followed).live == state.live &&
               std::ranges::all_of(source.manifests, is_relocated);
      });
}

}  // namespace blobpool::simulation
