#include "simulation/observed_store.h"

#include "refs/head/stamps.h"

namespace blobpool::simulation {

Task<Result<GetReply>> ObservedStore::get_object(GetRequest request, RequestOptions options) {
  if (!request.key.starts_with("heads/"))
    co_return co_await ForwardingStore::get_object(request, options);
  const WallTime earlier_date = dates_[request.key];
  Result<GetReply> reply = co_await ForwardingStore::get_object(request, options);
  if (!reply) co_return reply;
  if (const Result<Head> head = decode_head(reply->body)) {
    dates_[request.key] = reply->store_date.date;
    if (earlier_date >= head->lease_expires_at + get_max_store_skew(lease_ttl_)) {
      ++history_.expired_read_counts[head->write_id];
    }
  }
  co_return reply;
}

}  // namespace blobpool::simulation
