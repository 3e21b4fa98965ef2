#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "blobpool/statistics.h"
#include "store/object_store.h"
#include "store/scheduler/hedge_policy.h"
#include "store/scheduler/request_limiter.h"
#include "store/scheduler/stall_detector.h"

namespace blobpool {

/// A request of any operation, as the dispatcher needs to know it.
struct DispatchedRequest {
  /// Makes one attempt. It keeps the reply, and may outlive the call.
  std::function<Task<Status>(RequestOptions)> send_attempt;
  /// Called before each attempt with the credits of its class; returns how many the attempt takes.
  /// Without it, an attempt takes one.
  std::function<double(double)> plan_attempt;
  /// The operation and its key, for error messages.
  std::string description;
  /// The bytes of the body, if they are known.
  std::uint64_t transfer_size = 0;
  /// How much longer than other requests the store works on this one.
  Duration processing_time{};
  bool is_write = false;
  bool is_conditional = false;
  HedgePolicy* hedge_policy = nullptr;
};

/// Decides when each request is attempted, retried, hedged and abandoned.
class RequestDispatcher {
 public:
  RequestDispatcher(Runtime& runtime, ObjectStore& store);

  Task<Status> dispatch_request(DispatchedRequest request, RequestOptions options);
  [[nodiscard]] std::vector<RequestClassStatistics> get_statistics() const;

 private:
  struct RequestClassState {
    RequestLimiter small_limiter;
    RequestLimiter large_limiter;
    RequestClassStatistics statistics;

    [[nodiscard]] std::size_t get_queued_count() const {
      return small_limiter.get_waiter_count() + large_limiter.get_waiter_count();
    }
  };
  struct Call;

  /// Each of these returns when it must be called again, at the latest.
  TimePoint monitor_attempt(const std::shared_ptr<Call>& call);
  TimePoint hedge_attempt(const std::shared_ptr<Call>& call);
  TimePoint admit_attempt(const std::shared_ptr<Call>& call,
                          std::optional<RequestLimiter::Waiter>& waiter);

  [[nodiscard]] bool should_repeat_attempt(const Call& call) const;
  void start_attempt(const std::shared_ptr<Call>& call);
  Task<> run_attempt(std::shared_ptr<Call> call, RequestLimiter::Permit permit, int attempt_index);
  void record_attempt(Call& call, const Status& status, TimePoint sent_at, TimePoint deadline,
                      const RequestLimiter::Permit& permit);
  void detect_recovery(AttemptOutcome outcome);
  void record_renewal_failure(bool is_overdue);
  void record_renewal_success();

  Runtime& runtime_;
  StallDetector stall_detector_;
  std::deque<RequestClassState> classes_;
  /// Both limiters of every class.
  std::vector<RequestLimiter*> limiters_;
  TimePoint repeat_penalty_ends_at_;
  int renewal_failure_count_ = 0;
  /// Over all classes.
  std::uint64_t consecutive_failure_count_ = 0;
  std::uint64_t consecutive_success_count_ = 0;
  TimePoint credits_restored_at_ = TimePoint::min();
};

}  // namespace blobpool
