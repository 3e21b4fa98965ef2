#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "blobpool/statistics.h"
#include "store/object_store.h"
#include "store/scheduler/hedge_policy.h"
#include "store/scheduler/request_limiter.h"
#include "store/scheduler/store_health.h"

namespace blobpool {

enum class StoreOperation : std::uint8_t { get, list, put, conditional_put, remove };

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
  StoreOperation operation = StoreOperation::get;
  HedgePolicy* hedge_policy = nullptr;
};

/// Decides when each request is attempted, retried, hedged and abandoned.
class RequestDispatcher {
 public:
  /// `tuning` must outlive the dispatcher.
  RequestDispatcher(Runtime& runtime, ObjectStore& store, const SchedulerTuning& tuning);

  Task<Status> dispatch_request(DispatchedRequest request, RequestOptions options);
  [[nodiscard]] std::vector<RequestClassStatistics> get_statistics() const;
  [[nodiscard]] OperationCounts get_operation_counts() const;
  [[nodiscard]] const StoreHealth& get_health() const { return health_; }

 private:
  struct RequestClassState {
    /// By operation and size class. A store throttles or delays each kind
    /// separately, so with shared credits a slow kind would starve the others.
    std::map<std::pair<StoreOperation, int>, RequestLimiter> limiters;
    RequestClassStatistics statistics;

    [[nodiscard]] std::size_t get_queued_count() const;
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
  RequestLimiter& get_limiter(const DispatchedRequest& request, RequestClass request_class);
  void reset_after_stall();
  void restore_credits();
  void record_renewal_failure(bool is_overdue);
  void record_renewal_success();

  Runtime& runtime_;
  const SchedulerTuning& tuning_;
  StoreHealth health_;
  std::array<RequestClassState, kRequestClassCount> classes_;
  /// The limiters of every class.
  std::vector<RequestLimiter*> limiters_;
  /// By StoreOperation.
  std::array<std::uint64_t, std::to_underlying(StoreOperation::remove) + 1> attempt_counts_{};
  TimePoint repeat_penalty_ends_at_;
  int renewal_failure_count_ = 0;
};

}  // namespace blobpool
