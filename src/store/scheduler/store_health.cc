#include "store/scheduler/store_health.h"

#include <algorithm>

#include "base/log.h"
#include "format/keys.h"

namespace blobpool {

std::string_view get_store_state_name(StoreState state) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"healthy", "throttled", "unavailable", "stalled", "recovering"});
  return kNames.at(std::to_underlying(state));
}

StoreHealthStatus StoreHealth::get_status() const {
  return {state_, runtime_.get_time() - state_entered_at_,
          state_ == StoreState::healthy ? "" : last_error_};
}

void StoreHealth::record_attempt(const Status& status, AttemptOutcome outcome, TimePoint sent_at,
                                 TimePoint deadline) {
  const bool has_failed =
      !status && (status.error().is_transient() || has_error(status, ErrorCode::access_denied));
  if (has_failed) last_error_ = format_as(status.error());
  // A large transfer's reply can be timely on a store whose latency alone makes small ones overdue.
  if (runtime_.get_time() < std::min(deadline, sent_at + tuning_.small_overdue_age)) {
    unanswered_probe_count_ = 0;
    answered_sent_at_ = std::max(answered_sent_at_, sent_at);
    next_probe_at_ = std::max(next_probe_at_, sent_at + tuning_.health.probe_interval);
    if (is_stalled()) {
      runtime_.record_probe("store_stall_ended");
      stall_ended_at_ = sent_at;
      set_state(has_failed ? StoreState::unavailable : StoreState::recovering);
      observer_.on_stall_end();
    }
  }
  if (outcome == AttemptOutcome::inconclusive || is_stalled() || is_lost(sent_at)) return;
  if (has_failed) {
    record_failure();
  } else if (outcome == AttemptOutcome::succeeded) {
    record_success();
  } else {
    successes_ = failures_ = {};
    if (state_ == StoreState::unavailable) set_state(StoreState::throttled);
  }
}

bool StoreHealth::extend_run(Run& run) const {
  if (run.count++ == 0) run.started_at = runtime_.get_time();
  return runtime_.get_time() - run.started_at >= tuning_.health.max_run_duration;
}

// A class with one credit and slow replies would take seconds to notice a recovery by itself.
void StoreHealth::record_success() {
  const SchedulerTuning::Health& tuning = tuning_.health;
  const bool has_outage_ended = std::exchange(failures_, {}).count >= tuning.outage_failure_count;
  if (extend_run(successes_) || successes_.count >= tuning.healthy_success_count) {
    recent_failure_count_ = 0;
    set_state(StoreState::healthy);
  } else if (state_ == StoreState::unavailable) {
    set_state(StoreState::recovering);
  }
  const bool has_throttling_ended =
      successes_.count == tuning.healthy_success_count &&
      runtime_.get_time() >= recovered_at_ + tuning.min_recovery_interval;
  if (!has_outage_ended && !has_throttling_ended) return;
  recovered_at_ = runtime_.get_time();
  observer_.on_recovery();
}

void StoreHealth::record_failure() {
  const SchedulerTuning::Health& tuning = tuning_.health;
  successes_ = {};
  ++recent_failure_count_;
  const bool is_long_run = extend_run(failures_);
  if (failures_.count >=
      (is_long_run ? tuning.throttled_failure_count : tuning.outage_failure_count)) {
    set_state(StoreState::unavailable);
  } else if (state_ == StoreState::recovering ||
             (state_ == StoreState::healthy &&
              recent_failure_count_ >= tuning.throttled_failure_count)) {
    set_state(StoreState::throttled);
  }
}

void StoreHealth::set_state(StoreState state) {
  if (state == state_) return;
  const bool is_improving = state == StoreState::healthy || state == StoreState::recovering;
  log_event(is_improving ? LogLevel::info : LogLevel::warning, "store_state_changed",
            "state={} previous_state={}{}", get_store_state_name(state),
            get_store_state_name(state_), is_improving ? "" : " last_error=" + last_error_);
  state_ = state;
  state_entered_at_ = runtime_.get_time();
  if (state == StoreState::healthy) unhealthy_until_ = state_entered_at_;
}

void StoreHealth::probe_store() {
  const TimePoint now = runtime_.get_time();
  if (now < next_probe_at_) return;
  next_probe_at_ = now + tuning_.health.probe_interval;
  if (!is_stalled() && ++unanswered_probe_count_ == tuning_.health.stall_probe_count) {
    successes_ = {};
    last_error_ = fmt::format("no request is answered within timeout={}s",
                              to_seconds(tuning_.small_overdue_age));
    set_state(StoreState::stalled);
  }
  ++probe_count_;
  runtime_.spawn(send_probe());
}

Task<> StoreHealth::send_probe() {
  const TimePoint sent_at = runtime_.get_time();
  const TimePoint deadline = sent_at + tuning_.small_overdue_age;
  const Result<GetReply> reply = co_await store_.get_object(
      {std::string(kPoolConfigKey), ByteRange{0, 1}}, {RequestClass::metadata, deadline});
  if (runtime_.get_time() >= deadline) co_return;
  // One byte shows that the store answers, not that it has capacity.
  record_attempt(reply.transform([](const GetReply& /*reply*/) {}), AttemptOutcome::inconclusive,
                 sent_at, deadline);
}

}  // namespace blobpool
