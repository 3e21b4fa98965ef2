#include "gc/round/publication.h"

#include <algorithm>

namespace blobpool::gc {
namespace {

// Every member polls the history, as part of pool/state.
constexpr int kMaxRoundRecordCount = 32;

bool is_refused(const proto::PendingDeletes& deletes) { return deletes.refused_generation() > 0; }

/// A round stays until its deletes have been tried, because callers wait for them and report them.
void trim_history(proto::CollectorState& collector) {
  const auto keeps_oldest_round = [&](const proto::PendingDeletes& deletes) {
    return !is_refused(deletes) && deletes.generation() <= collector.rounds(0).generation();
  };
  while (collector.rounds_size() > kMaxRoundRecordCount &&
         std::ranges::none_of(collector.pending_deletes(), keeps_oldest_round)) {
    collector.mutable_rounds()->DeleteSubrange(0, 1);
  }
}

/// Lets the heads trim what the index covers, and removes the members that it no longer covers.
void update_registrations(const proto::PublishedIndex& index, const HeadSet& heads,
                          PoolState& state) {
  std::vector<Registration>& registrations = state.registrations;
  for (const proto::LogCursor& cursor : index.cursors()) {
    const NamespaceId id{cursor.namespace_id()};
    const auto registration = std::ranges::find(registrations, id, &Registration::namespace_id);
    if (registration == registrations.end()) continue;
    registration->collected_sequence = cursor.sequence();
    const bool has_left_window = std::ranges::any_of(heads, [&](const MemberHead& member) {
      return member.head.namespace_id == id &&
             !is_in_window(member.head.generation, index.generation());
    });
    if (!cursor.is_retired() || !has_left_window) continue;
    state.former_members.emplace(id, registration->name);
    registrations.erase(registration);
  }
}

}  // namespace

Status publish_round(const RoundOutcome& outcome, const HeadSet& heads, State& state) {
  if (state.pool.generation != outcome.record.generation()) {
    return make_error(ErrorCode::conflict, "the pool has advanced to generation={}",
                      state.pool.generation);
  }
  if (state.has_round_ended()) return {};
  proto::CollectorState& collector = state.collector;
  collector.clear_progress();
  *collector.add_rounds() = outcome.record;
  trim_history(collector);
  if (outcome.index) {
    BLOBPOOL_ASSERT(outcome.index->generation() > collector.index().generation());
    *collector.mutable_index() = *outcome.index;
    auto& pending = *collector.mutable_pending_deletes();
    // A full round has found the refused blobs again.
    if (outcome.record.is_full()) {
      pending.erase(std::ranges::remove_if(pending, is_refused).begin(), pending.end());
    }
    pending.Add(outcome.deletes.begin(), outcome.deletes.end());
    update_registrations(*outcome.index, heads, state.pool);
    return {};
  }
  BLOBPOOL_ASSERT(outcome.deletes.empty());
  // The full round that follows needs no log before its window, so heads need not grow meanwhile.
  for (Registration& registration : state.pool.registrations) {
    for (const MemberHead& member : heads) {
      if (member.damage || member.head.namespace_id != registration.namespace_id) continue;
      registration.collected_sequence = member.head.get_sequence();
    }
  }
  return {};
}

}  // namespace blobpool::gc
