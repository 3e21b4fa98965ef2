#include "store/scheduler/request_dispatcher.h"

#include <algorithm>
#include <ranges>
#include <string_view>

namespace blobpool {
namespace {

constexpr std::array<std::string_view, kRequestClassCount> kClassNames{
    "renewal", "metadata", "read", "upload", "background"};

Duration get_max_timeout(const SchedulerTuning& tuning, std::uint64_t transfer_size) {
  return std::max(tuning.attempts.max_timeout,
                  from_seconds(static_cast<double>(transfer_size) / tuning.attempts.min_byte_rate));
}

}  // namespace

/// The state that a call shares with its attempts.
struct RequestDispatcher::Call {
  Call(RequestDispatcher& dispatcher, DispatchedRequest dispatched_request,
       RequestOptions request_options)
      : tuning(dispatcher.tuning_),
        request(std::move(dispatched_request)),
        options(request_options),
        class_state(dispatcher.classes_[std::to_underlying(options.request_class)]),
        limiter(dispatcher.get_limiter(request, options.request_class)),
        timeout(options.deadline - dispatcher.runtime_.get_time()),
        changed(dispatcher.runtime_) {}

  [[nodiscard]] bool is_renewal() const { return options.request_class == RequestClass::renewal; }
  [[nodiscard]] bool is_conditional() const {
    return request.operation == StoreOperation::conditional_put;
  }
  [[nodiscard]] bool is_sent_once() const { return is_conditional() || is_renewal(); }
  [[nodiscard]] bool is_large() const {
    return request.transfer_size > tuning.max_small_transfer_size;
  }
  [[nodiscard]] Duration get_overdue_age() const {
    return tuning.get_overdue_age(request.transfer_size) + request.processing_time;
  }

  /// A later attempt would probably be cut off. If it were sent, an overloaded queue would spend
  /// all its credits on the calls that are about to expire.
  [[nodiscard]] TimePoint get_last_attempt_time() const {
    const bool is_slow = limiter.is_bandwidth_limited();
    return options.deadline - std::min(timeout / 2, is_slow ? timeout : get_overdue_age());
  }

  [[nodiscard]] std::unexpected<Error> make_timeout_error() const {
    const bool is_write =
        request.operation != StoreOperation::get && request.operation != StoreOperation::list;
    const bool is_outcome_unknown = is_sent_once() && is_write && attempt_count > 0;
    return make_error(
        is_outcome_unknown ? ErrorCode::outcome_unknown : ErrorCode::storage_unavailable,
        "{} timed out: attempt_count={}{}", request.description, attempt_count,
        last_error ? fmt::format(", last_error={}", *last_error) : "");
  }

  const SchedulerTuning& tuning;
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
  Duration retry_delay = tuning.attempts.initial_retry_delay;
  /// When the next attempt is due; absent while the newest attempt is awaited.
  std::optional<TimePoint> next_attempt_at;
  /// Of the newest attempt.
  TimePoint sent_at;
  bool is_overdue = false;
  bool is_hedge_allowed = true;
};

std::size_t RequestDispatcher::RequestClassState::get_queued_count() const {
  std::size_t count = 0;
  for (const auto& [kind, limiter] : limiters) count += limiter.get_waiter_count();
  return count;
}

RequestDispatcher::RequestDispatcher(Runtime& runtime, ObjectStore& store,
                                     const SchedulerTuning& tuning)
    : runtime_(runtime),
      tuning_(tuning),
      health_(runtime, store, tuning,
              {.on_stall_end = [this] { reset_after_stall(); },
               .on_recovery = [this] { restore_credits(); }}) {
  for (auto [state, name] : std::views::zip(classes_, kClassNames)) state.statistics.name = name;
}

RequestLimiter& RequestDispatcher::get_limiter(const DispatchedRequest& request,
                                               RequestClass request_class) {
  const std::size_t index = std::to_underlying(request_class);
  const int size_class = (request.transfer_size > tuning_.max_small_transfer_size ? 1 : 0) +
                         (request.transfer_size > tuning_.max_short_transfer_size ? 1 : 0);
  const auto [entry, is_new] = classes_[index].limiters.try_emplace(
      {request.operation, size_class}, runtime_, tuning_, tuning_.class_limits[index]);
  if (is_new) limiters_.push_back(&entry->second);
  return entry->second;
}

std::vector<RequestClassStatistics> RequestDispatcher::get_statistics() const {
  std::vector<RequestClassStatistics> statistics;
  for (const RequestClassState& state : classes_) {
    statistics.push_back(state.statistics);
    statistics.back().queued_count = state.get_queued_count();
  }
  statistics[std::to_underlying(RequestClass::metadata)].attempt_count += health_.get_probe_count();
  return statistics;
}

OperationCounts RequestDispatcher::get_operation_counts() const {
  using enum StoreOperation;
  const auto get_count = [this](StoreOperation operation) {
    return attempt_counts_.at(std::to_underlying(operation));
  };
  return {.put_count = get_count(put) + get_count(conditional_put),
          .get_count = get_count(get) + health_.get_probe_count(),
          .list_count = get_count(list),
          .delete_count = get_count(remove)};
}

Task<Status> RequestDispatcher::dispatch_request(DispatchedRequest request,
                                                 RequestOptions options) {
  if (runtime_.is_stopped()) throw RuntimeStopped();
  RequestClassState& state = classes_[std::to_underlying(options.request_class)];
  if (state.get_queued_count() >= tuning_.attempts.max_queued_count &&
      request.operation != StoreOperation::conditional_put) {
    runtime_.record_probe("store_queue_full");
    co_return make_error(ErrorCode::overloaded, "{} was refused: class={}, queued_count={}",
                         request.description, state.statistics.name,
                         tuning_.attempts.max_queued_count);
  }
  if (options.deadline == kNoDeadline)
    options.deadline = runtime_.get_time() + get_max_timeout(tuning_, request.transfer_size);
  const auto call = std::make_shared<Call>(*this, std::move(request), options);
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
      waiter.emplace(call->limiter, call->changed, call->options.deadline);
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
  if (health_.is_lost(call->sent_at)) {
    runtime_.record_probe("store_attempt_lost_in_stall");
    if (call->is_sent_once()) call->result = call->make_timeout_error();
    call->repeat_count = 0;
    call->next_attempt_at = now;
    return now;
  }
  const TimePoint overdue_at = call->sent_at + call->get_overdue_age();
  if (now < overdue_at && !health_.is_stalled()) {
    return std::min(overdue_at, hedge_attempt(call));
  }
  health_.probe_store();
  if (now >= overdue_at && !std::exchange(call->is_overdue, true)) {
    call->limiter.reduce_limits(call->is_large());
    if (call->is_renewal()) record_renewal_failure(/*is_overdue=*/true);
  }
  if (!should_repeat_attempt(*call)) return now + tuning_.attempts.overdue_poll_interval;
  runtime_.record_probe("store_overdue_attempt_repeated");
  ++call->repeat_count;
  call->next_attempt_at = now;
  return now;
}

// The overdue attempt continues, because it may be merely slow. So that duplicates cannot take all
// of a small bandwidth, their interval doubles, and a large transfer gets one at most.
bool RequestDispatcher::should_repeat_attempt(const Call& call) const {
  if (call.is_sent_once() || health_.is_stalled() || !health_.is_overtaken(call.sent_at)) {
    return false;
  }
  if (call.is_large() && (call.pending_count > 1 || call.limiter.is_bandwidth_limited())) {
    return false;
  }
  const int penalty = runtime_.get_time() < repeat_penalty_ends_at_ ? 2 : 0;
  const int factor =
      1 << std::min(call.repeat_count + penalty, tuning_.attempts.max_repeat_doubling_count);
  return runtime_.get_time() >= call.sent_at + factor * call.get_overdue_age();
}

TimePoint RequestDispatcher::hedge_attempt(const std::shared_ptr<Call>& call) {
  HedgePolicy* policy = call->request.hedge_policy;
  if (policy == nullptr || !call->is_hedge_allowed || call->is_sent_once() ||
      call->options.request_class == RequestClass::background) {
    return kNoDeadline;
  }
  const bool is_early = call->options.hedging == Hedging::early;
  const std::optional<Duration> delay =
      is_early ? tuning_.hedges.min_delay : policy->get_delay(call->request.transfer_size);
  if (!delay) return kNoDeadline;
  if (runtime_.get_time() < call->sent_at + *delay) return call->sent_at + *delay;
  call->is_hedge_allowed = false;
  if (call->limiter.has_spare_capacity() && (is_early || policy->try_spend_budget())) {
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
  ++attempt_counts_.at(std::to_underlying(call->request.operation));
  ++call->pending_count;
  call->next_attempt_at.reset();
  call->sent_at = runtime_.get_time();
  call->is_overdue = false;
  runtime_.spawn(run_attempt(call, permit, call->attempt_count++));
}

Task<> RequestDispatcher::run_attempt(std::shared_ptr<Call> call, RequestLimiter::Permit permit,
                                      int attempt_index) {
  const TimePoint sent_at = runtime_.get_time();
  const Duration timeout =
      permit.is_bandwidth_assumed
          ? tuning_.attempts.parallel_transfer_timeout_factor * call->get_overdue_age()
          : get_max_timeout(tuning_, call->request.transfer_size);
  const TimePoint deadline = std::min(call->options.deadline, sent_at + timeout);
  Status status = co_await call->request.send_attempt(
      {.request_class = call->options.request_class,
       .deadline = deadline,
       .reports_unsupported = call->options.reports_unsupported});
  --call->pending_count;
  record_attempt(*call, status, sent_at, deadline, permit);
  if (call->result) co_return;

  if (status || !status.error().is_transient() || call->is_sent_once()) {
    if (call->repeat_count > 0 && attempt_index == 0) {
      repeat_penalty_ends_at_ = runtime_.get_time() + tuning_.attempts.repeat_penalty_duration;
    }
    call->result = std::move(status);
  } else {
    call->last_error = std::move(status).error();
    if (attempt_index + 1 == call->attempt_count && !call->next_attempt_at) {
      call->next_attempt_at =
          runtime_.get_time() + runtime_.get_random().add_jitter(call->retry_delay);
      call->retry_delay = std::min(2 * call->retry_delay, tuning_.attempts.max_retry_delay);
    }
  }
  call->changed.notify_all();
}

void RequestDispatcher::record_attempt(Call& call, const Status& status, TimePoint sent_at,
                                       TimePoint deadline, const RequestLimiter::Permit& permit) {
  const TimePoint now = runtime_.get_time();
  const bool is_timely = now - sent_at < call.get_overdue_age();
  AttemptOutcome outcome = is_timely ? AttemptOutcome::succeeded : AttemptOutcome::succeeded_late;
  if (!is_timely && !call.is_large() && !health_.is_stalled()) {
    outcome = AttemptOutcome::overtaken;
  }
  RequestClassStatistics& statistics = call.class_state.statistics;
  if (has_error(status, ErrorCode::access_denied)) ++statistics.failed_count;
  if (!status && status.error().is_transient()) {
    ++(has_error(status, ErrorCode::throttled) ? statistics.throttled_count
                                               : statistics.failed_count);
    // Neither a short deadline, nor a conflict or lost reply that the caller settles, is overload.
    const bool is_inconclusive =
        now >= deadline || (call.is_conditional() && has_error(status, ErrorCode::outcome_unknown));
    outcome = is_inconclusive ? AttemptOutcome::inconclusive : AttemptOutcome::failed;
    if (!is_timely) outcome = AttemptOutcome::timed_out;
  } else if (status && is_timely && call.request.hedge_policy != nullptr) {
    call.request.hedge_policy->record_success(call.request.transfer_size, now - sent_at);
  }
  call.limiter.release(permit, outcome);
  health_.record_attempt(status, outcome, sent_at, deadline);
  if (!call.is_renewal()) return;
  if (outcome == AttemptOutcome::failed) record_renewal_failure(/*is_overdue=*/false);
  if (outcome == AttemptOutcome::succeeded) record_renewal_success();
}

void RequestDispatcher::reset_after_stall() {
  for (RequestLimiter* limiter : limiters_) limiter->reset_after_stall();
}

// Large transfers grow by themselves, so that remounts and small calls precede their backlog.
void RequestDispatcher::restore_credits() {
  for (RequestClassState& state : classes_) {
    for (auto& [kind, limiter] : state.limiters) {
      if (const int size_class = kind.second; size_class == 0) limiter.restore_credits();
    }
  }
}

void RequestDispatcher::record_renewal_failure(bool is_overdue) {
  renewal_failure_count_ =
      std::min(renewal_failure_count_ + 1, tuning_.attempts.max_renewal_failure_count);
  if (renewal_failure_count_ < tuning_.attempts.max_renewal_failure_count && !is_overdue) return;
  for (RequestLimiter* limiter : limiters_) {
    limiter->reduce_limits(is_overdue);
    limiter->suspend_growth(runtime_.get_time() + tuning_.attempts.growth_suspension);
  }
}

void RequestDispatcher::record_renewal_success() {
  renewal_failure_count_ = 0;
  for (RequestLimiter* limiter : limiters_) limiter->suspend_growth({});
}

}  // namespace blobpool
