#include "simulation/checkers/replication_checker.h"

#include <algorithm>
#include <optional>

namespace blobpool::simulation {

void check_replicated_transaction(Recorder& recorder, PoolHistory& history,
                                  const ProcessHistory& writer, const FollowCursor& cursor) {
  NamespaceHistory& follower = *writer.mounted_namespace;
  const NamespaceHistory& source = history.namespaces.at(cursor.source);
  recorder.record_event("    relinked from {}:{}", source.member, cursor.sequence);
  if (cursor.sequence > source.get_sequence()) {
    recorder.report_violation("uncommitted_transaction_replicated", "member={} source={}:{}",
                              follower.member, source.member, cursor.sequence);
    return;
  }

  const CommittedState& previous = follower.states.at(follower.get_sequence() - 1);
  CommittedState& current = follower.states.back();
  RefState expected;
  // If several lists of rules explain the transaction, only what all of them have seen is certain.
  std::optional<RefSet> seen;
  for (const std::vector<FollowRule>& rules : writer.rule_sets) {
    expected = previous.merge_with(source.states.at(cursor.sequence),
                                   history.catalog.get_followed_refs(rules, source.member));
    if (expected.live == current.live) seen = expected.seen & seen.value_or(expected.seen);
  }
  if (seen) {
    current.seen = *seen;
    return;
  }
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
    return state.merge_with(source->states.back(), followed).live == state.live;
  });
}

}  // namespace blobpool::simulation
