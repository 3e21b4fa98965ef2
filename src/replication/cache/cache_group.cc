#include "replication/cache/cache_group.h"

#include <ranges>

#include "base/hashing.h"
#include "replication/cache/cache_group.pb.h"
#include "replication/peer/peer_messages.h"

namespace blobpool {
namespace {

// With 200 followers, a source answers 100 joins a second, of 10 KB each.
constexpr Duration kJoinInterval = 2s;
// A source lists a member for this long after its join.
constexpr Duration kListingLifetime = 3 * kJoinInterval;
// Outlasts the incomplete replies of a source that has just started.
constexpr Duration kPeerLifetime = 2 * kListingLifetime;
// In bytes per second: 5% of a link of 10 Gbit/s.
constexpr double kBusyWriteRate = 64 * kMiB;
// Each change moves the member's share of the items to other owners.
constexpr Duration kBusyDuration = 10min;
// Readers of fresh data all miss at once, so one link would carry an item for each of them. See
// journal/peer-cache.md.
constexpr std::size_t kMaxPeersWithoutRelays = 24;
constexpr std::size_t kRelayFanOut = 8;

void write_member(const CachePeer& peer, cache_proto::Member& message) {
  message.set_namespace_id(std::to_underlying(peer.identity.namespace_id));
  message.set_instance_id(peer.identity.instance_id);
  message.set_address(peer.address);
  message.set_is_busy_writer(peer.is_busy_writer);
}

/// It depends on no instance id, so a member owns the same items after a restart.
std::uint64_t compute_score(std::uint64_t placement_key, NamespaceId member) {
  return compute_checksum({reinterpret_cast<const char*>(&placement_key), sizeof(placement_key)},
                          std::to_underlying(member));
}

}  // namespace

CacheGroup::CacheGroup(Runtime& runtime, PeerChannel& channel, Namespace& own_namespace,
                       const Follower& follower, const MemberOptions& options,
                       std::function<std::uint64_t()> get_written_bytes)
    : runtime_(runtime),
      channel_(channel),
      own_namespace_(own_namespace),
      follower_(follower),
      name_(options.cache_group),
      address_(options.advertised_url),
      get_written_bytes_(std::move(get_written_bytes)) {
  set_peer_method<cache_proto::JoinRequest>(channel, PeerMethod::join_cache_group,
                                            std::bind_front(&CacheGroup::answer_join, this));
  if (is_enabled()) runtime.spawn(join_periodically());
}

std::size_t CacheGroup::count_available_peers() const {
  return std::ranges::count_if(peers_ | std::views::values, &CachePeer::is_available);
}

Duration CacheGroup::get_median_latency(const CachePeer& excluded_peer) const {
  const TimePoint now = runtime_.get_time();
  std::vector<Duration> latencies;
  for (const auto& peer : peers_ | std::views::values) {
    if (peer.get() == &excluded_peer || !peer->is_available()) continue;
    if (const auto latency = peer->latency.get_estimate(now)) latencies.push_back(*latency);
  }
  if (latencies.empty()) return {};
  const auto median = latencies.begin() + ((std::ssize(latencies) - 1) / 2);
  std::ranges::nth_element(latencies, median);
  return *median;
}

ItemRoute CacheGroup::find_route(std::uint64_t placement_key) const {
  using Candidate = std::pair<std::uint64_t, const std::shared_ptr<CachePeer>*>;
  std::vector<Candidate> candidates;
  for (const auto& peer : peers_ | std::views::values) {
    if (peer->is_busy_writer || !peer->is_available()) continue;
    candidates.emplace_back(compute_score(placement_key, peer->identity.namespace_id), &peer);
  }
  const std::size_t peer_count = candidates.size();
  if (const auto own_id = own_namespace_.get_id();
      own_id && !address_.empty() && !is_busy_writer()) {
    const std::uint64_t own_score = compute_score(placement_key, *own_id);
    std::erase_if(candidates, [&](const Candidate& peer) { return peer.first <= own_score; });
  }
  const std::size_t rank = candidates.size();
  if (rank == 0) return {};
  const std::size_t fan_out = peer_count > kMaxPeersWithoutRelays ? kRelayFanOut : peer_count;
  const auto parent = candidates.begin() + static_cast<std::ptrdiff_t>((rank - 1) / fan_out);
  std::ranges::nth_element(candidates, parent, std::greater(), &Candidate::first);
  // The factor covers the peers in whose view this member has a lower rank.
  return {.parent = *parent->second, .is_relay = rank <= 2 * ((peer_count - 1) / fan_out)};
}

std::shared_ptr<CachePeer> CacheGroup::find_peer(NamespaceId id) const {
  for (const auto& peer : peers_ | std::views::values) {
    if (peer->identity.namespace_id == id && peer->is_available()) return peer;
  }
  return nullptr;
}

void CacheGroup::suspend_peer(CachePeer& peer, Duration duration) const {
  peer.suspended_until =
      std::max(peer.suspended_until, runtime_.get_time() + std::max(duration, kListingLifetime));
}

Task<> CacheGroup::join_periodically() {
  while (true) {
    co_await own_namespace_.get_memory().get_change_condition().wait_until(
        [this] { return own_namespace_.is_live(); });
    for (const auto& source : follower_.get_sources() | std::views::values) {
      if (!source->is_stopped() && !source->get_address().empty()) {
        runtime_.spawn(join_through_source(source->get_address()));
      }
    }
    const std::uint64_t previous_bytes = get_written_bytes_();
    co_await runtime_.sleep_for(kJoinInterval);
    if (static_cast<double>(get_written_bytes_() - previous_bytes) >
        kBusyWriteRate * to_seconds(kJoinInterval)) {
      busy_until_ = runtime_.get_time() + kBusyDuration;
    }
  }
}

Task<> CacheGroup::join_through_source(std::string address) {
  cache_proto::JoinRequest request;
  request.set_group(name_);
  describe_self(*request.mutable_sender());
  const auto reply = co_await call_peer_method<cache_proto::JoinReply>(
      channel_, std::move(address), PeerMethod::join_cache_group, std::move(request),
      runtime_.get_time() + kJoinInterval);
  // While no source answers, the view stays as it is.
  if (!reply) co_return;
  for (const cache_proto::Member& member : reply->members()) add_peer(name_, member);
  remove_expired_peers();
}

Task<Result<cache_proto::JoinReply>> CacheGroup::answer_join(cache_proto::JoinRequest request) {
  const TimePoint now = runtime_.get_time();
  if (CachePeer* sender = add_peer(request.group(), request.sender())) sender->joined_at = now;
  remove_expired_peers();
  cache_proto::JoinReply reply;
  if (request.group() == name_ && own_namespace_.has_mounted()) describe_self(*reply.add_members());
  for (const auto& peer : groups_[request.group()] | std::views::values) {
    if (peer->joined_at > now - kListingLifetime) write_member(*peer, *reply.add_members());
  }
  co_return reply;
}

void CacheGroup::describe_self(cache_proto::Member& message) const {
  write_member({{own_namespace_.get_id().value(), get_instance_id()}, address_, is_busy_writer()},
               message);
}

CachePeer* CacheGroup::add_peer(const std::string& group, const cache_proto::Member& message) {
  const PeerIdentity identity{NamespaceId{message.namespace_id()}, message.instance_id()};
  if (message.address().empty() || identity.namespace_id == own_namespace_.get_id()) return nullptr;
  std::shared_ptr<CachePeer>& peer = groups_[group][identity.instance_id];
  if (!peer) peer = std::make_shared<CachePeer>(identity, message.address());
  peer->is_busy_writer = message.is_busy_writer();
  peer->listed_at = runtime_.get_time();
  return peer.get();
}

void CacheGroup::remove_expired_peers() {
  const TimePoint expiry_time = runtime_.get_time() - kPeerLifetime;
  for (Peers& peers : groups_ | std::views::values) {
    std::erase_if(peers, [&](const auto& entry) { return entry.second->listed_at < expiry_time; });
  }
  std::erase_if(groups_,
                [this](const auto& entry) { return entry.second.empty() && entry.first != name_; });
}

}  // namespace blobpool
