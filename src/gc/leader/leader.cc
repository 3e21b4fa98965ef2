#include "gc/leader/leader.h"

#include <array>

#include "base/log.h"
#include "base/safety_rule.h"
#include "format/proto_conversion.h"
#include "gc/round/deleter.h"
#include "gc/round/publication.h"

namespace blobpool::gc {
namespace {

Backoff make_failure_backoff(Runtime& runtime) { return {runtime, 250ms, 4s}; }

std::string format_retry_phase(const Error& error) {
  return fmt::format("{}{}", kRetryPhasePrefix, get_error_code_name(error.code));
}

void log_round(const proto::RoundRecord& record) {
  if (!record.error().empty()) {
    log_event(LogLevel::error, "gc_damage", "generation={}: {}", record.generation(),
              record.error());
  }
  log_event(record.dead_blob_count() > 0 ? LogLevel::info : LogLevel::debug, "gc_round",
            "generation={} is_full={} duration_ms={} dead_blob_count={} dead_bytes={}",
            record.generation(), record.is_full(), record.duration_ms(), record.dead_blob_count(),
            record.dead_bytes());
}

}  // namespace

Leader::Leader(SharedState& shared, const CollectorOptions& options)
    : shared_(shared), options_(options) {
  runtime_.spawn(run());
}

void Leader::add_request() {
  ++request_count_;
  shared_.get_change_condition().notify_all();
}

void Leader::remove_request() {
  --request_count_;
  shared_.get_change_condition().notify_all();
}

void Leader::resign_leadership() {
  has_resigned_ = true;
  shared_.get_change_condition().notify_all();
}

bool Leader::is_candidate() const {
  return (options_.is_enabled || request_count_ > 0) && !has_resigned_ &&
         !shared_.get_cached()->collector.is_paused();
}

JobOptions Leader::make_job_options() {
  return {.check_active = [this]() -> Status {
    if (is_active() || !runtime_.is_enforced(SafetyRule::publish_before_delete)) return {};
    return make_error(ErrorCode::conflict, "the collector has been deposed or paused");
  }};
}

Task<> Leader::run() {
  Backoff backoff = make_failure_backoff(runtime_);
  while (true) {
    co_await shared_.get_change_condition().wait_until(
        [&] { return is_candidate() || lease_.is_held(); });
    if (lease_.is_held()) {
      co_await run_leader_term();
    } else {
      co_await handle_result(co_await try_acquire_lease(), backoff);
    }
  }
}

Task<Status> Leader::try_acquire_lease() {
  CO_RETURN_IF_ERROR(co_await shared_.synchronize_clock());
  const TimePoint takeover_time = lease_.get_takeover_time();
  if (runtime_.get_time() >= takeover_time) {
    lease_.set_progress({.phase = "waiting for members"});
    co_return co_await lease_.acquire();
  }
  co_await shared_.get_change_condition().wait(takeover_time);
  co_return Status();
}

Task<> Leader::run_leader_term() {
  is_leading_ = true;
  is_term_over_ = false;
  runtime_.record_probe("gc_leader_elected");
  constexpr std::array kSteps{&Leader::renew_lease, &Leader::run_next_round,
                              &Leader::run_next_deletes};
  std::ignore =
      co_await run_in_parallel(runtime_, kSteps.size(), kSteps.size(),
                               [&](std::size_t index) { return repeat_step(kSteps.at(index)); });
  const bool is_released = !lease_.is_held() || co_await lease_.release();
  is_leading_ = false;
  shared_.get_change_condition().notify_all();
  if (!is_released) co_await runtime_.sleep_for(pool_.get_config().get_renewal_interval());
}

Task<Status> Leader::repeat_step(Task<Status> (Leader::*step)()) {
  Backoff backoff = make_failure_backoff(runtime_);
  // Once one step has ended, all must, even if this process becomes a candidate again.
  while (is_active()) {
    const Status status = co_await (this->*step)();
    if (is_active()) co_await handle_result(status, backoff);
  }
  is_term_over_ = true;
  shared_.get_change_condition().notify_all();
  co_return Status();
}

Task<> Leader::handle_result(Status status, Backoff& backoff) {
  if (status) {
    backoff.reset();
    co_return;
  }
  if (status.error().code != ErrorCode::conflict) record_failure(status.error());
  co_await backoff.wait();
}

void Leader::record_failure(const Error& error) {
  log_event(LogLevel::warning, "gc_step_failed", "{}", error);
  ++failure_count_;
  last_failure_ = error;
  lease_.set_progress({format_retry_phase(error)});
  shared_.get_change_condition().notify_all();
}

Task<Status> Leader::renew_lease() {
  CO_RETURN_IF_ERROR(co_await shared_.synchronize_clock());
  if (const TimePoint time = lease_.get_renewal_time(); time > runtime_.get_time()) {
    co_await wait_for_change(time);
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await lease_.update_state([](State&) { return Status(); }));
  co_return Status();
}

Task<> Leader::wait_for_change(TimePoint deadline) {
  if (is_active()) co_await shared_.get_change_condition().wait(deadline);
}

Task<Status> Leader::run_next_round() {
  if (shared_.get_cached()->has_round_ended()) {
    permanent_round_error_.reset();
    co_return co_await advance_generation();
  }
  const Status status = co_await run_round(*shared_.get_cached());
  if (!status && !status.error().is_transient() && status.error().code != ErrorCode::conflict)
    permanent_round_error_ = status.error();
  co_return status;
}

Task<Status> Leader::advance_generation() {
  const std::shared_ptr<const State> state = shared_.get_cached();
  const Generation generation = state->pool.generation;
  const Duration grace = pool_.get_config().gc_grace;
  if (barrier_.generation != generation) {
    const std::int64_t due_ms = state->collector.rounds().rbegin()->started_at_ms() +
                                to_milliseconds(grace + SharedState::kClockError);
    barrier_ = {generation, shared_.to_local_time(due_ms, grace) - grace};
  }
  // A repair or an unreadable delete list can postpone the full round that a caller waits for.
  const bool is_requested = options_.is_enabled ||
                            state->collector.requested_generation() > generation ||
                            state->collector.requested_full_generation() > generation;
  const TimePoint advance_time =
      std::max(barrier_.passed_at + grace,
               shared_.to_local_time(state->collector.min_advance_time_ms(), grace));
  if (!is_requested || runtime_.get_time() < advance_time) {
    co_await wait_for_change(is_requested ? advance_time : kNoDeadline);
    co_return Status();
  }
  lease_.set_progress({.phase = "waiting for members"});
  CO_RETURN_IF_ERROR(co_await lease_.update_state([&](State& current) {
    current.pool.generation = std::max(current.pool.generation, generation + 1);
    return Status();
  }));
  co_await shared_.get_change_condition().wait_until(
      [&] { return !is_active(); },
      runtime_.get_time() + get_barrier_poll_interval(pool_.get_config()));
  co_return Status();
}

Task<Status> Leader::run_round(State state) {
  const Generation generation = state.pool.generation;
  JobOptions job_options = make_job_options();
  job_options.observe_progress = [this](Progress progress) {
    if (permanent_round_error_)
      progress.phase = format_retry_phase(*permanent_round_error_) + ": " + progress.phase;
    lease_.set_progress(std::move(progress));
  };
  // Hundreds of concurrent requests time out together.
  job_options.observe_timeout = [this,
                                 next_report_time = TimePoint::min()](const Error& error) mutable {
    if (runtime_.get_time() < next_report_time) return;
    next_report_time = runtime_.get_time() + pool_.get_config().get_renewal_interval();
    record_failure(error);
  };
  Job job(pool_, options_.tuning, std::move(job_options));
  RoundRequest request{generation, is_full_round_due(state, generation, options_.tuning)};

  const Result<HeadSet> heads = co_await pass_barrier(job, state);
  if (!heads && !is_unreadable_error(heads.error())) co_return std::unexpected(heads.error());
  if (barrier_.generation != generation) barrier_ = {generation, runtime_.get_time()};
  const std::int64_t started_at_ms =
      state.collector.progress().has_saved_round()
          ? state.collector.progress().started_at_ms()
          : shared_.get_store_time_ms() - to_milliseconds(runtime_.get_time() - barrier_.passed_at);
  request.save_round = [&](ContentKey key) {
    return job.send_request([=, this](RequestOptions) { return save_round(key, started_at_ms); });
  };

  Result<RoundOutcome> outcome =
      heads ? co_await compute_round(job, state, *heads, request) : std::unexpected(heads.error());
  if (!outcome) {
    if (!is_unreadable_error(outcome.error())) co_return std::unexpected(outcome.error());
    outcome = make_failure_outcome(request, outcome.error());
  }
  outcome->record.set_started_at_ms(started_at_ms);
  outcome->record.set_duration_ms(
      std::max<std::int64_t>(0, shared_.get_store_time_ms() - started_at_ms));
  const HeadSet no_heads;
  co_return co_await end_round(job, *std::move(outcome), heads ? *heads : no_heads);
}

Task<Status> Leader::save_round(ContentKey key, std::int64_t started_at_ms) {
  CO_RETURN_IF_ERROR(co_await lease_.update_state([&](State& state) {
    if (state.pool.generation != key.generation || state.has_round_ended()) return Status();
    write_message(key, *state.collector.mutable_progress()->mutable_saved_round());
    state.collector.mutable_progress()->set_started_at_ms(started_at_ms);
    return Status();
  }));
  co_return Status();
}

Task<Status> Leader::end_round(Job& job, RoundOutcome outcome, const HeadSet& heads) {
  if (!runtime_.is_enforced(SafetyRule::publish_before_delete)) {
    for (const proto::PendingDeletes& deletes : outcome.deletes) {
      CO_RETURN_IF_ERROR(co_await execute_deletes(job, shared_, delete_rate_, deletes));
    }
  }
  CO_RETURN_IF_ERROR(co_await job.send_request([&](RequestOptions) {
    return lease_.update_state([&](State& state) -> Status {
      if (outcome.record.dead_blob_count() > 0 &&
          outcome.record.generation() <= state.collector.requested_quarantine_generation() &&
          runtime_.is_enforced(SafetyRule::quarantine_lost_evidence)) {
        return make_error(ErrorCode::conflict,
                          "a repair has requested a quarantine during the round");
      }
      return publish_round(outcome, heads, state);
    });
  }));
  if (!outcome.record.error().empty()) runtime_.record_probe("gc_damage");
  log_round(outcome.record);
  co_return Status();
}

Task<Status> Leader::expire_next_hold(const proto::CollectorState& collector) {
  const auto hold =
      std::ranges::min_element(collector.delete_holds(), {}, &proto::DeleteHold::expires_at_ms);
  if (hold == collector.delete_holds().end()) {
    co_await wait_for_change(kNoDeadline);
  } else if (const std::int64_t now_ms = shared_.get_store_time_ms();
             now_ms < hold->expires_at_ms()) {
    co_await wait_for_change(runtime_.get_time() + pool_.get_config().get_renewal_interval());
  } else {
    CO_RETURN_IF_ERROR(co_await lease_.update_state([&](State& state) {
      auto& holds = *state.collector.mutable_delete_holds();
      const auto expired = std::ranges::remove_if(
          holds, [&](const auto& other) { return other.expires_at_ms() <= now_ms; });
      holds.erase(expired.begin(), expired.end());
      return Status();
    }));
  }
  co_return Status();
}

Task<Status> Leader::run_next_deletes() {
  const std::shared_ptr<const State> cached = shared_.get_cached();
  const proto::PendingDeletes* due_deletes = find_due_deletes(*cached);
  if (due_deletes == nullptr) co_return co_await expire_next_hold(cached->collector);
  const proto::PendingDeletes& deletes = *due_deletes;
  BLOBPOOL_ASSERT(deletes.generation() <= cached->collector.index().generation());
  Job job(pool_, options_.tuning, make_job_options());
  CO_ASSIGN_OR_RETURN(const DeleteOutcome outcome,
                      co_await execute_deletes(job, shared_, delete_rate_, deletes));
  CO_RETURN_IF_ERROR(co_await lease_.update_state([&](State& state) {
    finish_deletes(deletes, outcome, state);
    return Status();
  }));
  co_return Status();
}

}  // namespace blobpool::gc
