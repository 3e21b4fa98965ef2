#include "store/scheduler/request_scheduler.h"

#include <algorithm>
#include <span>

#include "store/scheduler/request_dispatcher.h"

namespace blobpool {
namespace {

// A PUT costs 12.5 times as much as a GET, so fewer are hedged.
constexpr double kHedgedGetFraction = 0.05;
constexpr double kHedgedPutFraction = 0.02;
// The store counts each key of a batch delete against its request rate. With this weight, 16 full
// batches can be in flight.
constexpr double kDeleteKeyCountPerCredit = 64;
// Amazon S3 takes up to a few seconds for 1,000 keys.
constexpr Duration kDeleteTimePerKey = 3ms;

/// Describes each operation to the dispatcher.
class DispatchingScheduler final : public RequestScheduler {
 public:
  DispatchingScheduler(Runtime& runtime, ObjectStore& store)
      : store_(store), dispatcher_(runtime, store) {}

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
    DispatchedRequest dispatched{.description = "PUT " + request.key,
                                 .transfer_size = request.body.size(),
                                 .is_write = true,
                                 .is_conditional = request.is_conditional(),
                                 .hedge_policy = options.is_hedged ? &put_hedge_policy_ : nullptr};
    return dispatch<PutReply>(std::move(dispatched), options,
                              [this, request = std::move(request)](RequestOptions attempt) {
                                bytes_sent_ += request.body.size();
                                return store_.put_object(request, attempt);
                              });
  }

  Task<Result<ListReply>> list_objects(ListRequest request, RequestOptions options) override {
    DispatchedRequest dispatched{.description = "LIST " + request.prefix};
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

  [[nodiscard]] StoreStatistics get_statistics() const override {
    return {dispatcher_.get_statistics(), bytes_sent_, bytes_received_};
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

  /// Deletes as many of `keys` as the credits and recent replies allow: a throttled store would
  /// refuse a full batch for ever, or spend on it the capacity that renewals need.
  Task<Result<DeletedBatch>> delete_first_keys(std::vector<std::string> keys,
                                               RequestOptions options) {
    const auto batch_size = std::make_shared<std::size_t>();
    const auto plan_attempt = [this, batch_size, key_count = keys.size()](double credit_count) {
      const auto covered_key_count =
          static_cast<std::size_t>(std::max(1.0, credit_count) * kDeleteKeyCountPerCredit);
      *batch_size = std::min({key_count, covered_key_count, max_delete_batch_size_});
      return std::max(1.0, static_cast<double>(*batch_size) / kDeleteKeyCountPerCredit);
    };
    DispatchedRequest dispatched{
        .plan_attempt = plan_attempt,
        .description = "DELETE " + keys.front(),
        .processing_time = kDeleteTimePerKey * static_cast<std::int64_t>(keys.size()),
        .is_write = true};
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

  ObjectStore& store_;
  RequestDispatcher dispatcher_;
  HedgePolicy get_hedge_policy_{kHedgedGetFraction};
  HedgePolicy put_hedge_policy_{kHedgedPutFraction};
  std::size_t max_delete_batch_size_ = kMaxDeleteKeyCount;
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t bytes_received_ = 0;
};

}  // namespace

std::unique_ptr<RequestScheduler> RequestScheduler::create(Runtime& runtime, ObjectStore& store) {
  return std::make_unique<DispatchingScheduler>(runtime, store);
}

}  // namespace blobpool
