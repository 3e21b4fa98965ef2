#pragma once

#include <map>

#include "replication/cache/peer_latency.h"
#include "replication/follow/follower.h"

namespace blobpool {

namespace cache_proto {
class Member;
class JoinRequest;
class JoinReply;
}  // namespace cache_proto

/// Another process of the cache group.
struct CachePeer {
  /// False after a failure, until the process is known to have run since.
  [[nodiscard]] bool is_available() const {
    return overdue_request_count == 0 && listed_at >= suspended_until;
  }

  PeerIdentity identity;
  std::string address;
  bool is_busy_writer = false;
  /// When it last joined through this member.
  TimePoint joined_at = TimePoint::min();
  /// When it last did that, or was in the reply of a source.
  TimePoint listed_at;
  TimePoint suspended_until = TimePoint::min();
  std::size_t overdue_request_count = 0;
  bool has_last_request_failed = false;
  PeerLatency latency;
};

/// A member's position in an item's tree, whose levels have the members in descending order of
/// their rendezvous scores. A parent has a higher score in any view, so requests form no cycle.
struct ItemRoute {
  /// It is nullptr for the root, which is the item's owner.
  std::shared_ptr<CachePeer> parent;
  /// The member loads the item from `parent` for other members too.
  bool is_relay = false;
};

/// This member's view of its cache group. It costs no request to the store: each member
/// periodically joins through the sources that it follows, which reply with the others that have.
/// Members with different views only download more. Use it from the runtime's executor.
class CacheGroup {
 public:
  /// `get_written_bytes` returns BlobStatistics::written_bytes.
  CacheGroup(Runtime& runtime, PeerChannel& channel, Namespace& own_namespace,
             const Follower& follower, const MemberOptions& options,
             std::function<std::uint64_t()> get_written_bytes);

  [[nodiscard]] bool is_enabled() const { return name_ != "none"; }
  [[nodiscard]] std::uint64_t get_instance_id() const { return own_namespace_.get_instance_id(); }
  /// True if this member's uploads need its network link. It then owns no items.
  [[nodiscard]] bool is_busy_writer() const { return runtime_.get_time() < busy_until_; }
  [[nodiscard]] std::size_t count_available_peers() const;
  /// The median latency of the available peers other than `excluded_peer`, or 0 if none has one.
  [[nodiscard]] Duration get_median_latency(const CachePeer& excluded_peer) const;

  /// Considers only available peers.
  [[nodiscard]] ItemRoute find_route(std::uint64_t placement_key) const;
  /// Returns nullptr unless that member is in the group and available.
  [[nodiscard]] std::shared_ptr<CachePeer> find_peer(NamespaceId id) const;
  /// Makes `peer` unavailable for at least `duration`, and for good if it has stopped.
  void suspend_peer(CachePeer& peer, Duration duration = {}) const;

 private:
  /// By instance id.
  using Peers = std::map<std::uint64_t, std::shared_ptr<CachePeer>>;

  Task<> join_periodically();
  Task<> join_through_source(std::string address);
  Task<Result<cache_proto::JoinReply>> answer_join(cache_proto::JoinRequest request);
  void describe_self(cache_proto::Member& message) const;
  /// Returns nullptr for this member, and for one without an address.
  CachePeer* add_peer(const std::string& group, const cache_proto::Member& message);
  void remove_expired_peers();

  Runtime& runtime_;
  PeerChannel& channel_;
  Namespace& own_namespace_;
  const Follower& follower_;
  std::string name_;
  std::string address_;
  std::function<std::uint64_t()> get_written_bytes_;
  /// By name. A source also lists the groups that it is not in.
  std::map<std::string, Peers> groups_;
  Peers& peers_ = groups_[name_];
  TimePoint busy_until_ = TimePoint::min();
};

}  // namespace blobpool
