#pragma once

#include "blobs/sharing/cache_peers.h"
#include "replication/cache/cache_group.h"

namespace blobpool {

/// Requests items from the cache group, and hedges each request with a read from the store. Use it
/// from the runtime's executor.
class CacheClient final : public CachePeers {
 public:
  CacheClient(Runtime& runtime, PeerChannel& channel, const CacheGroup& group,
              const FreshParts& fresh_parts, PeerCacheStatistics& statistics)
      : runtime_(runtime),
        channel_(channel),
        group_(group),
        fresh_parts_(fresh_parts),
        statistics_(statistics) {}

  [[nodiscard]] bool has_peers() const override { return group_.count_available_peers() > 0; }
  [[nodiscard]] bool is_owner_or_relay(const CacheItem& item) const override {
    const ItemRoute route = group_.find_route(item.get_placement_key());
    return !route.parent || route.is_relay;
  }
  Task<Result<Bytes>> fetch_item(CacheItem item, Requester requester,
                                 StoreReader read_store) override;

 private:
  struct Fetch;

  /// What the load of this member or of the whole group adds to the timeouts for `peer`.
  [[nodiscard]] Duration get_timeout_extension(const CachePeer& peer) const;
  /// When the pending request of `fetch` becomes overdue. Other requests can postpone it.
  [[nodiscard]] TimePoint get_hedge_time(const Fetch& fetch) const;
  Task<> poll_peer(std::shared_ptr<Fetch> fetch);
  /// Returns verified content, or empty bytes if the request should be repeated.
  Task<Result<Bytes>> request_item(Fetch& fetch);

  Runtime& runtime_;
  PeerChannel& channel_;
  const CacheGroup& group_;
  const FreshParts& fresh_parts_;
  PeerCacheStatistics& statistics_;
  /// Of the items that only a peer is being asked for.
  std::uint64_t pending_bytes_ = 0;
  /// The time of the last reply from any peer, plus its latency.
  TimePoint expected_reply_time_ = TimePoint::min();
};

}  // namespace blobpool
