#include "replication/cache/cache_client.h"

#include "base/computation.h"
#include "base/log.h"
#include "replication/cache/item_request.h"

namespace blobpool {
namespace {

// In an idle group, a peer that is silent for this long is overdue. A GET of one chunk takes as
// long.
constexpr Duration kHedgeDelay = kMaxItemReplyDelay + 50ms;
// In bytes per second. Concurrent replies share the member's link, which extends that delay.
constexpr double kExpectedTransferRate = 512 * kMiB;
// For a peer that keeps asking for a repetition. An owner needs up to the p99.9 of a GET, and a
// writer one read of its disk.
constexpr Duration kOwnerTimeout = 500ms;
constexpr Duration kWriterTimeout = 100ms;
constexpr Duration kRequestTimeout = 3s;
// Each of these timeouts grows by this multiple of the other peers' median latency above
// kMaxItemReplyDelay. A delay that all peers share is queueing for a CPU or a link, to which a GET
// would only add.
constexpr int kGroupLatencyFactor = 8;
// Limits the hedge delay's growth while no peer replies, as in a network partition.
constexpr Duration kMaxGroupSilence = 500ms;
constexpr Duration kCorruptPeerSuspension = 60s;

}  // namespace

struct CacheClient::Fetch {
  ItemRequest request;
  std::shared_ptr<CachePeer> peer;
  Condition has_changed;
  /// When the pending request to the peer becomes overdue in an idle group.
  TimePoint min_hedge_time = kNoDeadline;
  bool is_overdue = false;
  bool is_polling = true;
  /// The first content, or the store's error.
  std::optional<Result<Bytes>> result;

  void set_result(Result<Bytes> content) {
    if (!result) result = std::move(content);
    has_changed.notify_all();
  }
};

Task<Result<Bytes>> CacheClient::fetch_item(CacheItem item, Requester requester,
                                            StoreReader read_store) {
  if (!item.writer) item.writer = fresh_parts_.find_writer(item.tag);
  const ItemRoute route = group_.find_route(item.get_placement_key());
  const bool asks_parent = requester == Requester::reader || route.is_relay;
  std::shared_ptr<CachePeer> peer;
  if (asks_parent) {
    peer = route.parent;
  } else if (item.writer) {
    peer = group_.find_peer(*item.writer);
  }
  if (!peer) co_return co_await read_store(std::move(item));

  const auto fetch = std::make_shared<Fetch>(
      ItemRequest{std::move(item), peer->identity.instance_id, !asks_parent}, peer,
      Condition(runtime_));
  const std::uint64_t size = fetch->request.item.get_blob_range().length;
  pending_bytes_ += size;
  runtime_.spawn(poll_peer(fetch));
  while (fetch->is_polling) {
    const TimePoint hedge_time = get_hedge_time(*fetch);
    if (runtime_.get_time() >= hedge_time) break;
    co_await fetch->has_changed.wait(hedge_time);
  }
  pending_bytes_ -= size;
  if (fetch->is_polling) {
    runtime_.record_probe("peer_read_hedged");
    fetch->is_overdue = true;
    ++peer->overdue_request_count;
    ++statistics_.hedge_count;
  } else if (!fetch->result && peer->has_last_request_failed && !peer->is_available()) {
    // The other readers' requests fail too, and the next owner downloads the item once for all.
    co_return co_await fetch_item(fetch->request.item, requester, std::move(read_store));
  }
  if (!fetch->result) {
    runtime_.spawn([fetch, read_store]() -> Task<> {
      fetch->set_result(co_await read_store(fetch->request.item));
    });
    co_await fetch->has_changed.wait_until([&] { return fetch->result.has_value(); });
  }
  co_return fetch->result.value();
}

Duration CacheClient::get_timeout_extension(const CachePeer& peer) const {
  // Peers that stay unreachable must not extend each other's timeouts after every suspension.
  if (peer.has_last_request_failed) return {};
  return kGroupLatencyFactor *
         std::max(Duration(), group_.get_median_latency(peer) - kMaxItemReplyDelay);
}

TimePoint CacheClient::get_hedge_time(const Fetch& fetch) const {
  if (runtime_.get_time() < fetch.min_hedge_time) return fetch.min_hedge_time;
  return std::min(fetch.min_hedge_time + get_timeout_extension(*fetch.peer),
                  std::max(fetch.min_hedge_time, expected_reply_time_) + kMaxGroupSilence);
}

Task<> CacheClient::poll_peer(std::shared_ptr<Fetch> fetch) {
  const TimePoint deadline =
      runtime_.get_time() + (fetch->request.is_cache_only ? kWriterTimeout : kOwnerTimeout);
  Result<Bytes> content;
  while (content && content->empty() && !fetch->is_overdue) {
    if (runtime_.get_time() >= deadline &&
        runtime_.get_time() >= deadline + get_timeout_extension(*fetch->peer)) {
      ++statistics_.hedge_count;
      break;
    }
    content = co_await request_item(*fetch);
  }
  if (content && !content->empty()) {
    runtime_.record_probe(fetch->request.is_cache_only ? "read_from_writer" : "read_from_owner");
    statistics_.received_bytes += content->size();
    fetch->set_result(std::move(content));
  }
  if (fetch->is_overdue) --fetch->peer->overdue_request_count;
  fetch->is_polling = false;
  fetch->has_changed.notify_all();
}

Task<Result<Bytes>> CacheClient::request_item(Fetch& fetch) {
  const TimePoint now = runtime_.get_time();
  fetch.min_hedge_time =
      now + kHedgeDelay + from_seconds(static_cast<double>(pending_bytes_) / kExpectedTransferRate);
  fetch.has_changed.notify_all();
  fetch.peer->latency.begin_request(now);
  Result<Bytes> content = co_await channel_.call_peer(
      fetch.peer->address, PeerMethod::read_cache_item, encode_item_request(fetch.request),
      now + kRequestTimeout + get_timeout_extension(*fetch.peer));
  fetch.min_hedge_time = kNoDeadline;
  fetch.peer->has_last_request_failed = !content && !has_error(content, ErrorCode::not_found);
  if (!fetch.peer->has_last_request_failed) {
    const TimePoint reply_time = runtime_.get_time();
    expected_reply_time_ = reply_time + (reply_time - now);
    fetch.peer->latency.end_request(now, reply_time);
  } else {
    fetch.peer->latency.end_request(now, std::nullopt);
    runtime_.record_probe("peer_read_failed");
    log_event(LogLevel::debug, "peer_read_failed", "{}", content.error());
    ++statistics_.failure_count;
    group_.suspend_peer(*fetch.peer);
  }
  if (!content || content->empty()) co_return content;

  const Status verified =
      co_await run_computation(runtime_, content->size() / kChecksumSpeedFactor,
                               [&] { return fetch.request.item.verify_content(*content); });
  if (verified) co_return content;
  log_event(LogLevel::warning, "peer_reply_corrupt", "peer={}: {}", fetch.peer->address,
            verified.error());
  ++statistics_.corrupt_reply_count;
  fetch.peer->has_last_request_failed = true;
  group_.suspend_peer(*fetch.peer, kCorruptPeerSuspension);
  co_return std::unexpected(verified.error());
}

}  // namespace blobpool
