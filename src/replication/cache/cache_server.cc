#include "replication/cache/cache_server.h"

#include "base/computation.h"
#include "blobs/sharing/cache_peers.h"
#include "replication/cache/item_request.h"

namespace blobpool {
namespace {

// In bytes per second: a third, and 4%, of a link of 25 Gbit/s.
constexpr double kMaxSendRate = kGiB;
constexpr double kMaxBusyWriterSendRate = 128 * kMiB;
// A burst of 64 MiB, or of 8 MiB from a busy writer, occupies that link for 21 ms or 3 ms.
constexpr Duration kBurstDuration = 62ms;
// Limits the requests, which take time on the member's thread, to 16,384 or 2,048 a second.
constexpr std::uint64_t kMinRequestCost = 64 * kKiB;

class CacheServer {
 public:
  CacheServer(Runtime& runtime, const CacheGroup& group, BlobStore& blobs,
              PeerCacheStatistics& statistics)
      : runtime_(runtime), group_(group), blobs_(blobs), statistics_(statistics) {}

  /// Fails with `not_found` if the requester should read this item from the store. After any other
  /// error, the requester suspends this member.
  Task<Result<Bytes>> answer_request(Bytes encoded_request) {
    CO_ASSIGN_OR_RETURN(ItemRequest request, decode_item_request(encoded_request));
    if (request.instance_id != group_.get_instance_id() || !group_.is_enabled()) {
      co_return make_error(ErrorCode::not_mounted, "this process is not instance_id={:016x}",
                           request.instance_id);
    }
    const TimePoint now = runtime_.get_time();
    const TimePoint deadline = now + kMaxItemReplyDelay;
    const TimePoint start_time = std::max(next_start_time_, now - kBurstDuration);
    if (start_time >= deadline) {
      // A writer's refusal costs one GET, and an owner's would cost one for each reader.
      if (request.is_cache_only) co_return make_error(ErrorCode::not_found, "over the send rate");
      co_await runtime_.sleep_until(deadline);
      co_return Bytes();
    }
    const std::uint64_t size = request.item.get_blob_range().length;
    const Duration cost =
        from_seconds(static_cast<double>(std::max(size, kMinRequestCost)) /
                     (group_.is_busy_writer() ? kMaxBusyWriterSendRate : kMaxSendRate));
    next_start_time_ = start_time + cost;
    if (start_time > now) co_await runtime_.sleep_until(start_time);

    const Result<std::optional<ByteChain>> content =
        co_await blobs_.serve_item(std::move(request.item), request.is_cache_only, deadline);
    if (!content || !*content) next_start_time_ -= cost;
    if (!content) co_return make_error(ErrorCode::not_found, "{}", content.error());
    const ByteChain chain = content->value_or(ByteChain());
    statistics_.sent_bytes += chain.size();
    co_return co_await run_computation(runtime_, chain.size() / kChecksumSpeedFactor,
                                       [&] { return chain.flatten(); });
  }

 private:
  Runtime& runtime_;
  const CacheGroup& group_;
  BlobStore& blobs_;
  PeerCacheStatistics& statistics_;
  /// When the send rate admits the next reply.
  TimePoint next_start_time_ = TimePoint::min();
};

}  // namespace

void serve_cache_items(Runtime& runtime, PeerChannel& channel, const CacheGroup& group,
                       BlobStore& blobs, PeerCacheStatistics& statistics) {
  channel.set_handler(
      PeerMethod::read_cache_item,
      std::bind_front(&CacheServer::answer_request,
                      std::make_shared<CacheServer>(runtime, group, blobs, statistics)));
}

}  // namespace blobpool
