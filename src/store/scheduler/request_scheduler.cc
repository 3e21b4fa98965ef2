#include "store/scheduler/request_scheduler.h"

#include <algorithm>
#include <span>

#include "store/scheduler/request_dispatcher.h"

namespace blobpool {
namespace {

/// Describes each operation to the dispatcher.
class DispatchingScheduler final : public RequestScheduler {
 public:
  DispatchingScheduler(Runtime& runtime, ObjectStore& store, const SchedulerTuning& tuning)
      : runtime_(runtime), store_(store), tuning_(tuning), dispatcher_(runtime, store, tuning_) {}

  Task<Result<GetReply>> get_object(GetRequest request, RequestOptions options) override {
    DispatchedRequest dispatched{.description = "GET " + request.key,
                                 .transfer_size = request.range ? request.range->length : 0,
                                 .hedge_policy = &get_hedge_policy_};
    return dispatch<GetReply>(
        std::move(dispatched), options,
        [this, request = std::move(request)](RequestOptions attempt) -> Task<Result<GetReply>> {
          Result<GetReply> reply = co_await store_.get_object(request, attempt);
          if (reply) bytes_received_ += reply->body.size();
          co_return reply;
        });
  }

  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override {
    DispatchedRequest dispatched{
        .description = "PUT " + request.key,
        .transfer_size = request.copy_source ? request.copy_source->size : request.get_body_size(),
        .operation =
            request.is_conditional() ? StoreOperation::conditional_put : StoreOperation::put,
        .hedge_policy = options.hedging != Hedging::none ? &put_hedge_policy_ : nullptr};
    return dispatch<PutReply>(std::move(dispatched), options,
                              [this, request = std::move(request)](RequestOptions attempt) {
                                return send_put(request, attempt);
                              });
  }

  Task<Result<ListReply>> list_objects(ListRequest request, RequestOptions options) override {
    DispatchedRequest dispatched{.description = "LIST " + request.prefix,
                                 .operation = StoreOperation::list};
    return dispatch<ListReply>(std::move(dispatched), options,
                               [this, request = std::move(request)](RequestOptions attempt) {
                                 return store_.list_objects(request, attempt);
                               });
  }

  Task<Result<DeleteReply>> delete_objects(std::vector<std::string> keys,
                                           RequestOptions options) override {
    DeleteReply reply;
    const std::size_t key_count = keys.size();
    const std::uint64_t throttled_count = count_throttled_attempts();
    while (!keys.empty()) {
      Result<DeletedBatch> batch = co_await delete_first_keys(keys, options);
      if (!batch) {
        if (keys.size() == key_count || !batch.error().is_transient()) {
          co_return std::unexpected(std::move(batch).error());
        }
        reply.failed_keys.append_range(keys);
        break;
      }
      reply.failed_keys.append_range(batch->reply.failed_keys);
      keys.erase(keys.begin(), keys.begin() + static_cast<std::ptrdiff_t>(batch->key_count));
      reply.is_throttled = reply.is_throttled || batch->reply.is_throttled;
    }
    reply.is_throttled = reply.is_throttled || count_throttled_attempts() > throttled_count;
    co_return reply;
  }

  [[nodiscard]] bool rejects_overlapping_writes() const override {
    return runtime_.get_time() < conflict_seen_at_ + tuning_.hedges.conflict_retention;
  }

  [[nodiscard]] TimePoint get_last_unhealthy_time() const override {
    return dispatcher_.get_health().get_last_unhealthy_time();
  }

  [[nodiscard]] StoreStatistics get_statistics() const override {
    return {dispatcher_.get_statistics(), dispatcher_.get_operation_counts(), bytes_sent_,
            bytes_received_, dispatcher_.get_health().get_status()};
  }

 private:
  struct DeletedBatch {
    std::size_t key_count = 0;
    DeleteReply reply;
  };

  [[nodiscard]] std::uint64_t count_throttled_attempts() const {
    std::uint64_t count = 0;
    for (const auto& statistics : dispatcher_.get_statistics()) count += statistics.throttled_count;
    return count;
  }

  Task<Result<PutReply>> send_put(PutRequest request, RequestOptions options) {
    bytes_sent_ += request.get_body_size();
    const bool reports_conflict = std::exchange(request.reports_conflict, request.is_conditional());
    Result<PutReply> reply = co_await store_.put_object(std::move(request), options);
    if (has_error(reply, ErrorCode::conflict)) {
      conflict_seen_at_ = runtime_.get_time();
      if (!reports_conflict) reply.error().code = ErrorCode::outcome_unknown;
    }
    co_return reply;
  }

  /// Deletes as many of `keys` as the credits and recent replies allow: a throttled store would
  /// refuse a full batch forever, or spend on it the capacity that renewals need.
  Task<Result<DeletedBatch>> delete_first_keys(std::vector<std::string> keys,
                                               RequestOptions options) {
    const auto batch_size = std::make_shared<std::size_t>();
    const auto plan_attempt = [this, batch_size, key_count = keys.size()](double credit_count) {
      const auto covered_key_count = static_cast<std::size_t>(std::max(1.0, credit_count) *
                                                              tuning_.deletes.key_count_per_credit);
      *batch_size = std::min({key_count, covered_key_count, max_delete_batch_size_});
      return std::max(1.0, static_cast<double>(*batch_size) / tuning_.deletes.key_count_per_credit);
    };
    DispatchedRequest dispatched{
        .plan_attempt = plan_attempt,
        .description = "DELETE " + keys.front(),
        .processing_time = tuning_.deletes.time_per_key * static_cast<std::int64_t>(keys.size()),
        .operation = StoreOperation::remove};
    return dispatch<DeletedBatch>(
        std::move(dispatched), options,
        [this, batch_size,
         keys = std::move(keys)](RequestOptions attempt) -> Task<Result<DeletedBatch>> {
          return delete_batch(std::span(keys).first(*batch_size), attempt);
        });
  }

  Task<Result<DeletedBatch>> delete_batch(std::span<const std::string> keys,
                                          RequestOptions options) {
    Result<DeleteReply> reply = co_await store_.delete_objects({keys.begin(), keys.end()}, options);
    if (reply ? reply->is_throttled : has_error(reply, ErrorCode::throttled)) {
      max_delete_batch_size_ = std::max<std::size_t>(keys.size() / 2, 1);
    } else if (reply) {
      max_delete_batch_size_ = std::min(2 * max_delete_batch_size_, kMaxDeleteKeyCount);
    }
    if (!reply) co_return std::unexpected(std::move(reply).error());
    co_return DeletedBatch{keys.size(), *std::move(reply)};
  }

  /// Returns the reply of the first call of `send` that succeeds.
  template <typename Reply, typename Send>
  Task<Result<Reply>> dispatch(DispatchedRequest request, RequestOptions options, Send send) {
    const auto first_reply = std::make_shared<std::optional<Reply>>();
    request.send_attempt = [weak_reply = std::weak_ptr(first_reply),
                            send = std::move(send)](RequestOptions attempt) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(Reply reply, co_await send(attempt));
      if (const auto target = weak_reply.lock(); target && !*target) *target = std::move(reply);
      co_return Status();
    };
    CO_RETURN_IF_ERROR(co_await dispatcher_.dispatch_request(std::move(request), options));
    co_return std::move(*first_reply).value();
  }

  Runtime& runtime_;
  ObjectStore& store_;
  const SchedulerTuning tuning_;
  RequestDispatcher dispatcher_;
  HedgePolicy get_hedge_policy_{tuning_.hedges, tuning_.hedges.get_fraction};
  HedgePolicy put_hedge_policy_{tuning_.hedges, tuning_.hedges.put_fraction};
  std::size_t max_delete_batch_size_ = kMaxDeleteKeyCount;
  TimePoint conflict_seen_at_ = TimePoint::min();
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t bytes_received_ = 0;
};

}  // namespace

std::unique_ptr<RequestScheduler> RequestScheduler::create(Runtime& runtime, ObjectStore& store,
                                                           const SchedulerTuning& tuning) {
  return std::make_unique<DispatchingScheduler>(runtime, store, tuning);
}

}  // namespace blobpool
