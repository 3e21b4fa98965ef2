#include "store/scheduler/request_dispatcher.h"

#include <algorithm>
#include <string_view>

namespace blobpool {
namespace {

// In the order of RequestClass. Renewals bypass their limiter. The refill rates let a member
// notice the end of an outage within 250 ms, at 7.5 attempts/s of small transfers in all.
constexpr std::array<std::pair<std::string_view, RequestLimits>, kRequestClassCount> kClasses{{
    {"renewal", {.max_concurrency = 1, .refill_rate = 1, .success_gain = 0}},
    {"metadata", {.max_concurrency = 256, .refill_rate = 4, .success_gain = 0.6}},
    {"read", {.max_concurrency = 256, .refill_rate = 1.5, .success_gain = 0.5}},
    {"upload", {.max_concurrency = 256, .refill_rate = 1.5, .success_gain = 0.4}},
    {"background", {.max_concurrency = 256, .refill_rate = 0.5, .success_gain = 0.2}},
}};
// Half a second of work for a healthy store.
constexpr std::size_t kMaxQueuedCount = 4096;
// For a call without a deadline, and for one attempt: 16 MiB take this long at 280 KB/s.
constexpr Duration kMaxTimeout = 60s;
// If the bandwidth collapses, the transfers that were started together all end after this multiple
// of their overdue age, and are then repeated a few at a time, with the full timeout.
constexpr int kParallelTransferTimeoutFactor = 3;
constexpr Duration kInitialRetryDelay = 20ms;
// Short, so that a retry adds little to the recovery time; the limiter bounds the rate.
constexpr Duration kMaxRetryDelay = 200ms;
// A duplicate that loses to its original shows congestion, which more duplicates would sustain.
// For this long, attempts are then repeated four times later.
constexpr Duration kRepeatPenaltyDuration = 5s;
constexpr Duration kOverduePollInterval = 50ms;
// A second of renewal resends. A store that fails half of the attempts does this to 6% of them.
constexpr int kMaxRenewalFailureCount = 4;
// A store that fails 80% of the attempts yields such a run before 0.5% of its successes.
constexpr std::uint64_t kOutageFailureCount = 24;
// A store that fails half of the attempts yields such a run after 0.02% of its failures.
constexpr std::uint64_t kStormEndSuccessCount = 12;
// If only one class is throttled, the successes of the others add 8 attempts/s to it at most.
constexpr Duration kMinRestoreInterval = 2s;
// Longer than the interval between a renewal's resends.
constexpr Duration kGrowthSuspension = 1s;

}  // namespace

/// The state that a call shares with its attempts.
struct RequestDispatcher::Call {
  Call(Runtime& runtime, DispatchedRequest dispatched_request, RequestOptions request_options,
       RequestClassState& state)
      : request(std::move(dispatched_request)),
        options(request_options),
        class_state(state),
        limiter(is_large() ? state.large_limiter : state.small_limiter),
        timeout(options.deadline - runtime.get_time()),
        changed(runtime) {}

  [[nodiscard]] bool is_renewal() const { return options.request_class == RequestClass::renewal; }
  [[nodiscard]] bool is_sent_once() const { return request.is_conditional || is_renewal(); }
  [[nodiscard]] bool is_large() const { return request.transfer_size > kMaxSmallTransferSize; }
  [[nodiscard]] Duration get_overdue_age() const {
    return blobpool::get_overdue_age(request.transfer_size) + request.processing_time;
  }

  /// A later attempt would probably be cut off. If it were sent, an overloaded queue would spend
  /// all its credits on the calls that are about to expire.
  [[nodiscard]] TimePoint get_last_attempt_time() const {
    const bool is_slow = limiter.is_bandwidth_limited();
    return options.deadline - std::min(timeout / 2, is_slow ? timeout : get_overdue_age());
  }

  [[nodiscard]] std::unexpected<Error> make_timeout_error() const {
    const bool is_outcome_unknown = is_sent_once() && request.is_write && attempt_count > 0;
    return make_error(
        is_outcome_unknown ? ErrorCode::outcome_unknown : ErrorCode::storage_unavailable,
        "{} timed out: attempt_count={}{}", request.description, attempt_count,
        last_error ? fmt::format(", last_error={}", *last_error) : "");
  }

  DispatchedRequest request;
  RequestOptions options;
  RequestClassState& class_state;
  RequestLimiter& limiter;
  Duration timeout;
  Condition changed;
  std::optional<Status> result;
  std::optional<Error> last_error;
  int attempt_count = 0;
  int pending_count = 0;
  /// Attempts that were repeated while the store answered others, since the last stall.
  int repeat_count = 0;
  Duration retry_delay = kInitialRetryDelay;
  /// When the next attempt is due; absent while the newest attempt is awaited.
  std::optional<TimePoint> next_attempt_at;
  /// Of the newest attempt.
  TimePoint sent_at;
  bool is_overdue = false;
  bool is_hedge_allowed = true;
};

RequestDispatcher::RequestDispatcher(Runtime& runtime, ObjectStore& store)
    : runtime_(runtime), stall_detector_(runtime, store, [this] {
        for (RequestLimiter* limiter : limiters_) limiter->reset_after_stall();
      }) {
  for (const auto& [name, limits] : kClasses) {
    classes_.push_back({{runtime, limits}, {runtime, limits}, {.name = std::string(name)}});
    limiters_.append_range(
        std::array{&classes_.back().small_limiter, &classes_.back().large_limiter});
  }
}

std::vector<RequestClassStatistics> RequestDispatcher::get_statistics() const {
  std::vector<RequestClassStatistics> statistics;
  for (const RequestClassState& state : classes_) {
    statistics.push_back(state.statistics);
    statistics.back().queued_count = state.get_queued_count();
  }
  statistics[std::to_underlying(RequestClass::metadata)].attempt_count +=
      stall_detector_.get_probe_count();
  return statistics;
}

Task<Status> RequestDispatcher::dispatch_request(DispatchedRequest request,
                                                 RequestOptions options) {
  if (runtime_.is_stopped()) throw RuntimeStopped();
  RequestClassState& state = classes_[std::to_underlying(options.request_class)];
  if (state.get_queued_count() >= kMaxQueuedCount && !request.is_conditional) {
    runtime_.record_probe("store_queue_full");
    co_return make_error(ErrorCode::overloaded, "{} was refused: class={}, queued_count={}",
                         request.description, state.statistics.name, kMaxQueuedCount);
  }
  if (options.deadline == kNoDeadline) options.deadline = runtime_.get_time() + kMaxTimeout;
  const auto call = std::make_shared<Call>(runtime_, std::move(request), options, state);
  call->next_attempt_at = runtime_.get_time();

  std::optional<RequestLimiter::Waiter> waiter;
  while (!call->result) {
    if (runtime_.get_time() >= options.deadline) co_return call->make_timeout_error();
    const TimePoint wake_time =
        call->next_attempt_at ? admit_attempt(call, waiter) : monitor_attempt(call);
    if (wake_time > runtime_.get_time()) {
      co_await call->changed.wait(std::min(wake_time, options.deadline));
    }
  }
  co_return *call->result;
}

TimePoint RequestDispatcher::admit_attempt(const std::shared_ptr<Call>& call,
                                           std::optional<RequestLimiter::Waiter>& waiter) {
  const TimePoint now = runtime_.get_time();
  const TimePoint last_attempt_time = call->get_last_attempt_time();
  if (now >= last_attempt_time) {
    waiter.reset();
    if (call->pending_count > 0) return kNoDeadline;
    call->result = call->make_timeout_error();
    return now;
  }
  if (now < call->next_attempt_at) return call->next_attempt_at.value_or(now);
  if (!call->is_renewal()) {
    if (!waiter) {
      waiter.emplace(call->limiter, call->changed,
                     /*is_urgent=*/call->request.is_conditional, call->options.deadline);
    }
    if (const TimePoint time = waiter->get_admission_time(); time > now) {
      return std::min(time, last_attempt_time);
    }
  }
  start_attempt(call);
  waiter.reset();
  return now;
}

TimePoint RequestDispatcher::monitor_attempt(const std::shared_ptr<Call>& call) {
  const TimePoint now = runtime_.get_time();
  if (stall_detector_.is_lost(call->sent_at)) {
    runtime_.record_probe("store_attempt_lost_in_stall");
    if (call->is_sent_once()) call->result = call->make_timeout_error();
    call->repeat_count = 0;
    call->next_attempt_at = now;
    return now;
  }
  const TimePoint overdue_at = call->sent_at + call->get_overdue_age();
  if (now < overdue_at && !stall_detector_.is_stalled()) {
    return std::min(overdue_at, hedge_attempt(call));
  }
  stall_detector_.probe_store();
  if (now >= overdue_at && !std::exchange(call->is_overdue, true)) {
    call->limiter.reduce_limits(call->is_large());
    if (call->is_renewal()) record_renewal_failure(/*is_overdue=*/true);
  }
  if (!should_repeat_attempt(*call)) return now + kOverduePollInterval;
  runtime_.record_probe("store_overdue_attempt_repeated");
  ++call->repeat_count;
  call->next_attempt_at = now;
  return now;
}

// The overdue attempt continues, because it may be merely slow. So that duplicates cannot take all
// of a small bandwidth, their interval doubles, and a large transfer gets one at most.
bool RequestDispatcher::should_repeat_attempt(const Call& call) const {
  if (call.is_sent_once() || stall_detector_.is_stalled() ||
      !stall_detector_.is_overtaken(call.sent_at)) {
    return false;
  }
  if (call.is_large() && (call.pending_count > 1 || call.limiter.is_bandwidth_limited())) {
    return false;
  }
  constexpr int kMaxDoublingCount = 4;
  const int penalty = runtime_.get_time() < repeat_penalty_ends_at_ ? 2 : 0;
  const int factor = 1 << std::min(call.repeat_count + penalty, kMaxDoublingCount);
  return runtime_.get_time() >= call.sent_at + factor * call.get_overdue_age();
}

TimePoint RequestDispatcher::hedge_attempt(const std::shared_ptr<Call>& call) {
  HedgePolicy* policy = call->request.hedge_policy;
  if (policy == nullptr || !call->is_hedge_allowed || call->is_sent_once() ||
      call->options.request_class == RequestClass::background) {
    return kNoDeadline;
  }
  const std::optional<Duration> delay = policy->get_delay(call->request.transfer_size);
  if (!delay) return kNoDeadline;
  if (runtime_.get_time() < call->sent_at + *delay) return call->sent_at + *delay;
  call->is_hedge_allowed = false;
  if (call->limiter.has_spare_capacity() && policy->try_spend_budget()) {
    ++call->class_state.statistics.hedge_count;
    start_attempt(call);
  }
  return runtime_.get_time();
}

void RequestDispatcher::start_attempt(const std::shared_ptr<Call>& call) {
  RequestLimiter& limiter = call->limiter;
  const double credit_count =
      call->request.plan_attempt ? call->request.plan_attempt(limiter.get_credit_count()) : 1;
  const RequestLimiter::Permit permit = limiter.acquire(credit_count, call->request.transfer_size);
  ++call->class_state.statistics.attempt_count;
  ++call->pending_count;
  call->next_attempt_at.reset();
  call->sent_at = runtime_.get_time();
  call->is_overdue = false;
  runtime_.spawn(run_attempt(call, permit, call->attempt_count++));
}

Task<> RequestDispatcher::run_attempt(std::shared_ptr<Call> call, RequestLimiter::Permit permit,
                                      int attempt_index) {
  const TimePoint sent_at = runtime_.get_time();
  const Duration timeout = permit.is_bandwidth_assumed
                               ? kParallelTransferTimeoutFactor * call->get_overdue_age()
                               : kMaxTimeout;
  const TimePoint deadline = std::min(call->options.deadline, sent_at + timeout);
  Status status = co_await call->request.send_attempt({call->options.request_class, deadline});
  --call->pending_count;
  record_attempt(*call, status, sent_at, deadline, permit);
  if (call->result) co_return;

  if (status || !status.error().is_transient() || call->is_sent_once()) {
    if (call->repeat_count > 0 && attempt_index == 0) {
      repeat_penalty_ends_at_ = runtime_.get_time() + kRepeatPenaltyDuration;
    }
    call->result = std::move(status);
  } else {
    call->last_error = std::move(status).error();
    if (attempt_index + 1 == call->attempt_count && !call->next_attempt_at) {
      call->next_attempt_at =
          runtime_.get_time() + runtime_.get_random().add_jitter(call->retry_delay);
      call->retry_delay = std::min(2 * call->retry_delay, kMaxRetryDelay);
    }
  }
  call->changed.notify_all();
}

void RequestDispatcher::record_attempt(Call& call, const Status& status, TimePoint sent_at,
                                       TimePoint deadline, const RequestLimiter::Permit& permit) {
  const TimePoint now = runtime_.get_time();
  const bool is_timely = now - sent_at < call.get_overdue_age();
  AttemptOutcome outcome = is_timely ? AttemptOutcome::succeeded : AttemptOutcome::succeeded_late;
  if (!is_timely && !call.is_large() && !stall_detector_.is_stalled()) {
    outcome = AttemptOutcome::congested;
  }
  if (!status && status.error().is_transient()) {
    RequestClassStatistics& statistics = call.class_state.statistics;
    ++(has_error(status, ErrorCode::throttled) ? statistics.throttled_count
                                               : statistics.failed_count);
    // Neither a short deadline, nor a conflict or lost reply that the caller settles, is overload.
    const bool is_inconclusive = now >= deadline || (call.request.is_conditional &&
                                                     has_error(status, ErrorCode::outcome_unknown));
    outcome = is_inconclusive ? AttemptOutcome::inconclusive : AttemptOutcome::failed;
    if (!is_timely) outcome = AttemptOutcome::timed_out;
  } else if (status && is_timely && call.request.hedge_policy != nullptr) {
    call.request.hedge_policy->record_success(call.request.transfer_size, now - sent_at);
  }
  call.limiter.release(permit, outcome);
  detect_recovery(outcome);

  // A large transfer's reply can be timely on a store whose latency alone makes small ones overdue.
  if (now < deadline && now - sent_at < get_overdue_age(0)) {
    stall_detector_.record_timely_reply(sent_at);
  }
  if (!call.is_renewal()) return;
  if (outcome == AttemptOutcome::failed) record_renewal_failure(/*is_overdue=*/false);
  if (outcome == AttemptOutcome::succeeded) record_renewal_success();
}

// A class with one credit and slow replies would take seconds to notice the end by itself.
void RequestDispatcher::detect_recovery(AttemptOutcome outcome) {
  if (outcome == AttemptOutcome::inconclusive) return;
  if (outcome != AttemptOutcome::succeeded) {
    consecutive_success_count_ = 0;
    if (outcome == AttemptOutcome::failed) ++consecutive_failure_count_;
    return;
  }
  const TimePoint now = runtime_.get_time();
  const bool has_outage_ended = std::exchange(consecutive_failure_count_, 0) >= kOutageFailureCount;
  const bool has_storm_ended = ++consecutive_success_count_ == kStormEndSuccessCount &&
                               now >= credits_restored_at_ + kMinRestoreInterval;
  if (!has_outage_ended && !has_storm_ended) return;
  credits_restored_at_ = now;
  // Large transfers grow by themselves, so that remounts and small calls precede their backlog.
  for (RequestClassState& state : classes_) state.small_limiter.restore_credits();
}

void RequestDispatcher::record_renewal_failure(bool is_overdue) {
  renewal_failure_count_ = std::min(renewal_failure_count_ + 1, kMaxRenewalFailureCount);
  if (renewal_failure_count_ < kMaxRenewalFailureCount && !is_overdue) return;
  for (RequestLimiter* limiter : limiters_) {
    limiter->reduce_limits(is_overdue);
    limiter->suspend_growth(runtime_.get_time() + kGrowthSuspension);
  }
}

void RequestDispatcher::record_renewal_success() {
  renewal_failure_count_ = 0;
  for (RequestLimiter* limiter : limiters_) limiter->suspend_growth({});
}

}  // namespace blobpool
