#include "emulator/simulated_store.h"

#include "base/concurrency.h"

namespace blobpool::emulator {
namespace {

/// One network round trip. It also keeps a retry loop from spinning at one instant of virtual time.
constexpr Duration kRefusalDelay = 1ms;

template <typename Reply>
Task<> deliver_reply(Task<Result<Reply>> server_task, Future<Result<Reply>> reply) {
  reply.set_value(co_await std::move(server_task));
}

}  // namespace

template <typename Reply, typename Request>
Task<Result<Reply>> SimulatedStore::send_request(Handler<Reply, Request> handler, Request request,
                                                 bool is_write, TimePoint deadline) {
  if (runtime_.is_stopped()) throw RuntimeStopped();
  const TimePoint sent_at = runtime_.get_time();
  if (is_connection_refused_ || deadline <= sent_at) {
    co_await runtime_.sleep_until(std::min(deadline, sent_at + kRefusalDelay));
    co_return make_error(ErrorCode::storage_unavailable, "no connection to the store");
  }

  const Future<Result<Reply>> future(runtime_);
  const auto connection = std::make_shared<bool>();
  bucket_.get_runtime().spawn(
      deliver_reply((bucket_.*handler)({access_key_, connection}, std::move(request)), future));
  if (!co_await future.wait(deadline)) {
    co_return make_no_reply_error(is_write, "the request timed out");
  }
  Result<Reply> reply = std::move(future.get_value());
  if constexpr (requires { reply->store_date; }) {
    if (reply) reply->store_date.sent_at = sent_at;
  }
  co_return reply;
}

Task<Result<GetReply>> SimulatedStore::get_object(GetRequest request, RequestOptions options) {
  return send_request(&SimulatedBucket::serve_get, std::move(request), /*is_write=*/false,
                      options.deadline);
}

Task<Result<PutReply>> SimulatedStore::put_object(PutRequest request, RequestOptions options) {
  if (const auto body = std::exchange(request.streamed_body, std::nullopt)) {
    const std::shared_ptr<ByteSource> stream = body->open_stream();
    CO_ASSIGN_OR_RETURN(request.body, co_await read_all(*stream, body->size));
  }
  co_return co_await send_request(&SimulatedBucket::serve_put, std::move(request),
                                  /*is_write=*/true, options.deadline);
}

Task<Result<ListReply>> SimulatedStore::list_objects(ListRequest request, RequestOptions options) {
  return send_request(&SimulatedBucket::serve_list, std::move(request), /*is_write=*/false,
                      options.deadline);
}

Task<Result<DeleteReply>> SimulatedStore::delete_objects(std::vector<std::string> keys,
                                                         RequestOptions options) {
  return send_request(&SimulatedBucket::serve_delete, std::move(keys), /*is_write=*/true,
                      options.deadline);
}

}  // namespace blobpool::emulator
