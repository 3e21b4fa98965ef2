#include "simulation/checkers/replication_checker.h"

#include <algorithm>

#include "replication/table_filter.h"

namespace blobpool::simulation {
namespace {

std::uint64_t get_filter_checksum(const std::vector<FollowRule>& rules, std::string_view source) {
  TableFilter filter;
  for (const FollowRule& rule : rules) {
    if (rule.member == source) filter.add_pattern(rule.table_pattern);
  }
  return filter.get_checksum();
}

RefSet get_refs_of_changed_tables(const RefCatalog& catalog, const Transaction& transaction) {
  RefSet refs;
  transaction.visit_refs([&](const NamedRef& ref) { refs |= catalog.get_table_refs(ref.table); });
  for (const TableVersion& skipped : transaction.skipped_versions) {
    refs |= catalog.get_table_refs(skipped.table);
  }
  return refs;
}

}  // namespace

void check_replicated_transaction(Recorder& recorder, PoolHistory& history,
                                  const ProcessHistory& writer, const Transaction& transaction,
                                  const FollowCursor& cursor) {
  NamespaceHistory& follower = *writer.mounted_namespace;
  const NamespaceHistory& source = history.namespaces.at(cursor.source);
  recorder.record_event("    relinked from {}:{}", source.member, cursor.sequence);
  if (cursor.sequence > source.get_sequence()) {
    recorder.report_violation("uncommitted_transaction_replicated", "member={} source={}:{}",
                              follower.member, source.member, cursor.sequence);
    return;
  }

  const auto rules = std::ranges::find(
      writer.rule_sets, cursor.filter_checksum,
      [&](const auto& candidate) { return get_filter_checksum(candidate, source.member); });
  if (rules == writer.rule_sets.end()) {
    recorder.report_violation("wrong_replication", "member={} does not follow source={}",
                              follower.member, source.member);
    return;
  }
  RefSet mask = history.catalog.get_followed_refs(*rules, source.member);
  if (cursor.is_partial) mask &= get_refs_of_changed_tables(history.catalog, transaction);
  CommittedState& current = follower.states.back();
  const RefState expected = follower.states.at(follower.get_sequence() - 1)
                                .merge_with(source.states.at(cursor.sequence), mask);
  current.seen = expected.seen;
  if (expected.live == current.live) return;
  recorder.report_violation("wrong_replication", "member={} source={}:{} missing={} unexpected={}",
                            follower.member, source.member, cursor.sequence,
                            history.catalog.describe_refs(expected.live & ~current.live),
                            history.catalog.describe_refs(current.live & ~expected.live));
}

bool has_converged(const PoolHistory& history, const NamespaceHistory& follower,
                   const std::vector<FollowRule>& rules) {
  const RefState& state = follower.states.back();
  return std::ranges::all_of(rules, [&](const FollowRule& rule) {
    const NamespaceHistory* source = history.find_namespace(rule.member);
    if (source == nullptr) return true;
    const RefSet followed = history.catalog.get_followed_refs(rules, rule.member);
    const auto is_relocated = [&](const auto& entry) {
      const auto replica = follower.manifests.find(entry.first);
      return !followed[entry.first] || replica == follower.manifests.end() ||
             replica->second >= entry.second;
    };
    return state.merge_with(source->states.back(), followed).live == state.live &&
           std::ranges::all_of(source->manifests, is_relocated);
  });
}

}  // namespace blobpool::simulation
