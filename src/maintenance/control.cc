#include "maintenance/control.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "format/proto_conversion.h"
#include "gc/round/deleter.h"
#include "maintenance/members.h"

namespace blobpool::gc {
namespace {

// A process that is not a mounted member has no other reason to read pool/state.
constexpr Duration kPollInterval = 500ms;
constexpr int kMaxPreviewAttemptCount = 4;

std::unexpected<Error> make_paused_error() {
  return make_error(ErrorCode::conflict, "collection is paused; run `blobpool gc resume`");
}

/// Returns after a change of the cached state, or after reading the state.
Task<Status> poll_state(SharedState& shared) {
  const TimePoint poll_time = shared.get_pool().get_runtime().get_time() + kPollInterval;
  if (!co_await shared.get_change_condition().wait(poll_time))
    CO_RETURN_IF_ERROR(co_await shared.read_state());
  co_return Status();
}

bool has_live_lease(SharedState& shared, Duration margin = 0s) {
  const std::shared_ptr<const State> state = shared.get_cached();
  return state->collector.has_lease() &&
         state->collector.lease().expires_at_ms() + to_milliseconds(margin) >
             shared.get_store_time_ms();
}

/// The rounds that one caller waits for: from the first that had not ended at the call, up to the
/// first that meets the request.
struct AwaitedRounds {
  Generation first_generation = 0;
  Generation min_last_generation = 0;
  bool is_full = false;

  /// Returns nullopt until the rounds and their deletes have ended.
  [[nodiscard]] std::optional<Result<CollectionResult>> find_result(const State& state) const {
    CollectionResult result;
    for (const proto::RoundRecord& round : state.collector.rounds()) {
      if (round.generation() < first_generation) continue;
      result = {round.generation(), result.deleted_blob_count + round.deleted_blob_count(),
                result.deleted_bytes + round.deleted_bytes(), round.is_full()};
      if (round.generation() < min_last_generation) continue;
      if (!round.error().empty()) {
        if (!find_outcome_of_deletes(state, result)) return std::nullopt;
        return make_error(ErrorCode::corrupt,
                          "generation={} deleted blob_count={}, but met damage: {}",
                          round.generation(), result.deleted_blob_count, round.error());
      }
      // The full round itself may have left the history.
      const Generation last_full = state.collector.index().full_round_generation();
      const bool has_full_ended =
          last_full >= min_last_generation && last_full <= round.generation();
      if (is_full && !round.is_full() && !has_full_ended) continue;
      return find_outcome_of_deletes(state, result);
    }
    return std::nullopt;
  }

  static std::optional<Result<CollectionResult>> find_outcome_of_deletes(
      const State& state, const CollectionResult& result) {
    Result<CollectionResult> outcome = result;
    for (const proto::PendingDeletes& deletes : state.collector.pending_deletes()) {
      if (deletes.generation() > result.generation) continue;
      if (deletes.refused_generation() < result.generation) return std::nullopt;
      outcome = make_error(ErrorCode::storage_unavailable,
                           "the store refuses to delete some of the blobs that key={} lists; see "
                           "the leader's log event gc_delete_refused",
                           make_index_key(read_message(deletes.list())));
    }
    return outcome;
  }
};

Progress describe_wait(const CollectorStatus& status) {
  if (status.progress.phase != "idle") return status.progress;
  return {.phase = "waiting for the grace window"};
}

Progress describe_activity(SharedState& shared, const Leader& leader,
                           const CollectorStatus& status) {
  const std::shared_ptr<const State> state = shared.get_cached();
  const bool has_due_deletes = find_due_deletes(*state) != nullptr;
  if (status.is_paused) return {"paused"};
  if (status.leader.empty() && (has_due_deletes || !state->has_round_ended())) {
    return {kNoLeaderPhase};
  }
  if (!state->has_round_ended()) {
    if (leader.is_leading()) return leader.get_progress();
    const proto::RoundProgress& stored = state->collector.progress();
    return {stored.phase(), stored.done_count(), stored.total_count()};
  }
  if (!status.rounds.back().error.empty()) return {"the last round failed"};
  if (has_due_deletes) return {"deleting", 0, status.backlog_key_count};
  if (!state->collector.delete_holds().empty()) return {"waiting for a backup"};
  return {status.backlog_key_count > 0 ? kRefusedDeletesPhase : "idle"};
}

/// Reads that began before the change rely on the previous window, so no generation starts within
/// it.
void change_grace_window(SharedState& shared, Duration grace_window, State& state) {
  const Duration previous = shared.get_pool().get_config().gc_grace;
  state.pool.gc_grace = grace_window;
  if (grace_window >= previous) return;
  state.collector.set_min_advance_time_ms(
      std::max(state.collector.min_advance_time_ms(),
               shared.get_store_time_ms() + to_milliseconds(previous + SharedState::kClockError)));
}

Task<Result<CollectionResult>> wait_for_rounds(SharedState& shared, Leader& leader,
                                               AwaitedRounds awaited,
                                               ProgressObserver observe_progress) {
  leader.add_request();
  const absl::Cleanup remove_request = [&] { leader.remove_request(); };
  const std::uint64_t failure_count = leader.get_failure_count();
  while (true) {
    if (auto result = awaited.find_result(*shared.get_cached())) co_return *std::move(result);
    if (shared.get_cached()->collector.is_paused()) co_return make_paused_error();
    if (leader.get_failure_count() > failure_count) {
      co_return std::unexpected(leader.get_last_failure());
    }
    if (observe_progress) observe_progress(describe_wait(get_cached_status(shared, leader)));
    CO_RETURN_IF_ERROR(co_await poll_state(shared));
  }
}

RoundReport make_round_report(const proto::RoundRecord& round) {
  return {.generation = round.generation(),
          .is_full = round.is_full(),
          .started_at = to_wall_time(round.started_at_ms()),
          .duration = std::chrono::milliseconds(round.duration_ms()),
          .read_manifest_count = round.read_manifest_count(),
          .dead_blob_count = round.dead_blob_count(),
          .dead_bytes = round.dead_bytes(),
          .deleted_blob_count = round.deleted_blob_count(),
          .deleted_bytes = round.deleted_bytes(),
          .error = round.error()};
}

}  // namespace

Task<Result<CollectionResult>> request_collection(SharedState& shared, Leader& leader,
                                                  CollectionOptions options) {
  CO_ASSIGN_OR_RETURN(const State initial, co_await shared.read_state());
  const Generation generation = initial.pool.generation;
  AwaitedRounds awaited{.first_generation = generation + (initial.has_round_ended() ? 1 : 0),
                        .is_full = options.is_full};
  CO_RETURN_IF_ERROR(co_await shared.update_state([&](State& state) -> Result<bool> {
    if (state.collector.is_paused()) return make_paused_error();
    awaited.min_last_generation = state.pool.generation + 1;
    state.collector.set_requested_generation(awaited.min_last_generation);
    if (options.is_full) state.collector.set_requested_full_generation(awaited.min_last_generation);
    return true;
  }));
  Result<CollectionResult> result =
      co_await wait_for_rounds(shared, leader, awaited, std::move(options.observe_progress));
  // The process may exit next, and should leave the lease free.
  co_await shared.get_change_condition().wait_until(
      [&] { return !leader.is_stepping_down(); },
      shared.get_pool().get_runtime().get_time() + shared.get_pool().get_config().lease_ttl / 2);
  co_return result;
}

Task<Result<CollectionResult>> preview_collection(SharedState& shared,
                                                  const CollectorTuning& tuning,
                                                  CollectionOptions options) {
  CO_ASSIGN_OR_RETURN(State state, co_await shared.read_state());
  for (int attempt_count = 1;; ++attempt_count) {
    Job job(shared.get_pool(), tuning, {.observe_progress = options.observe_progress});
    const Generation generation = state.pool.generation + 1;
    state.collector.set_requested_generation(generation);
    const RoundRequest request{generation,
                               options.is_full || is_full_round_due(state, generation, tuning)};
    CO_ASSIGN_OR_RETURN(const HeadSet heads, co_await read_heads(job, state.pool));
    const Result<RoundOutcome> outcome = co_await compute_round(job, state, heads, request);
    if (outcome && outcome->record.error().empty()) {
      co_return CollectionResult{generation, outcome->record.dead_blob_count(),
                                 outcome->record.dead_bytes(), request.is_full};
    }
    if (!outcome && !is_unreadable_error(outcome.error()))
      co_return std::unexpected(outcome.error());
    // A round that is published meanwhile deletes objects that the preview reads.
    const Generation index_generation = state.collector.index().generation();
    CO_ASSIGN_OR_RETURN(state, co_await shared.read_state());
    if (state.collector.index().generation() == index_generation) {
      co_return make_error(ErrorCode::corrupt, "{}",
                           outcome ? outcome->record.error() : outcome.error().message);
    }
    if (attempt_count == kMaxPreviewAttemptCount) {
      co_return make_error(ErrorCode::overloaded, "rounds are published faster than the dry run");
    }
  }
}

CollectorStatus get_cached_status(SharedState& shared, const Leader& leader) {
  const std::shared_ptr<const State> cached = shared.get_cached();
  const State& state = *cached;
  const proto::CollectorState& collector = state.collector;
  CollectorStatus status{.generation = state.pool.generation,
                         .is_paused = collector.is_paused(),
                         .delete_rate_limit = state.get_delete_rate_limit(),
                         .grace_window = shared.get_pool().get_config().gc_grace,
                         .indexed_blob_count = collector.index().blob_count(),
                         .indexed_bytes = collector.index().byte_count()};
  if (has_live_lease(shared)) {
    const std::string& holder = collector.lease().holder();
    status.leader = holder.empty() ? "(command line)" : holder;
  }
  for (const proto::PendingDeletes& deletes : collector.pending_deletes()) {
    status.backlog_key_count += deletes.key_count();
    status.backlog_bytes += deletes.blob_bytes();
  }
  std::ranges::transform(collector.rounds(), std::back_inserter(status.rounds), make_round_report);
  status.progress = describe_activity(shared, leader, status);
  return status;
}

Task<Result<CollectorStatus>> read_status(SharedState& shared, const Leader& leader) {
  CO_RETURN_IF_ERROR(co_await shared.synchronize_clock());
  CO_ASSIGN_OR_RETURN(const State state, co_await shared.read_state());
  CollectorStatus status = get_cached_status(shared, leader);
  if (state.has_round_ended()) co_return status;
  CO_ASSIGN_OR_RETURN(const std::vector<MemberInfo> members,
                      co_await list_members(shared.get_pool()));
  for (const MemberInfo& member : members) {
    if (member.generation < state.pool.generation && member.state != "retired") {
      status.lagging_members.push_back(member.name);
    }
  }
  co_return status;
}

Task<Status> change_settings(SharedState& shared, CollectorSettings settings) {
  if (settings.grace_window) CO_RETURN_IF_ERROR(check_gc_grace(*settings.grace_window));
  CO_RETURN_IF_ERROR(co_await shared.synchronize_clock());
  CO_RETURN_IF_ERROR(co_await shared.update_state([&](State& state) {
    if (settings.is_paused) state.collector.set_is_paused(*settings.is_paused);
    if (settings.delete_rate_limit)
      state.collector.set_delete_rate_limit(*settings.delete_rate_limit);
    if (settings.grace_window) change_grace_window(shared, *settings.grace_window, state);
    return true;
  }));
  // No list is published during a pause. A leader that has some releases its lease once it stops,
  // or else stops when the lease expires by its own estimate of the clock.
  while (shared.get_cached()->collector.is_paused() &&
         !shared.get_cached()->collector.pending_deletes().empty() &&
         has_live_lease(shared, SharedState::kClockError)) {
    CO_RETURN_IF_ERROR(co_await poll_state(shared));
  }
  co_return Status();
}

}  // namespace blobpool::gc
