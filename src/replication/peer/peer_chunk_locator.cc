#include "replication/peer/peer_chunk_locator.h"

#include <algorithm>
#include <ranges>

#include "base/concurrency.h"
#include "refs/head/head_store.h"
#include "replication/peer/chunk_lookup_messages.h"

namespace blobpool {
namespace {

// An idle peer answers within a few milliseconds, and a busy one can take hundreds. No lookup waits
// longer than this for one.
constexpr Duration kReplyTimeout = 500ms;
// After this many late replies in a row, lookups stop waiting for the peer until one is on time.
constexpr std::size_t kMaxSlowCount = 2;
// Only the lookups of this period after the first wait for the probes: one GET and one request.
constexpr Duration kDiscoveryTimeout = 500ms;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kHeadReadTimeout = 10s;
// An unreachable writer costs one GET per delay. Its own next request ends the delay early.
constexpr Duration kInitialRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 60s;

}  // namespace

struct PeerChunkLocator::Lookup {
  Lookup(Runtime& runtime, std::vector<Hash> query)
      : hashes(std::move(query)), candidates(hashes.size()), has_reply(runtime) {}

  /// Keeps the newest evidence for each hash.
  void add_reply(std::span<const std::optional<StoredChunk>> reply) {
    for (auto&& [best, candidate] : std::views::zip(candidates, reply)) {
      if (candidate && (!best || best->evidence < candidate->evidence)) best = candidate;
    }
    ++reply_count;
    has_reply.notify_all();
  }

  std::vector<Hash> hashes;
  std::vector<std::optional<StoredChunk>> candidates;
  std::size_t reply_count = 0;
  Condition has_reply;
};

PeerChunkLocator::PeerChunkLocator(Pool& pool, PeerChannel& channel, std::string member,
                                   std::string address)
    : pool_(pool),
      runtime_(pool.get_runtime()),
      channel_(channel),
      member_(std::move(member)),
      address_(std::move(address)),
      probe_ended_(runtime_) {}

void PeerChunkLocator::serve_chunks(ChunkLocator& own_chunks) {
  channel_.set_handler(PeerMethod::find_chunks, [this, &own_chunks](Bytes request) {
    return answer_lookup(own_chunks, std::move(request));
  });
}

Task<Result<Bytes>> PeerChunkLocator::answer_lookup(ChunkLocator& own_chunks,
                                                    Bytes encoded_request) {
  CO_ASSIGN_OR_RETURN(ChunkLookupRequest request, decode_lookup_request(encoded_request));
  if (!request.address.empty() && request.member != member_) {
    Peer& sender = add_peer(request.member);
    sender.address = std::move(request.address);
    sender.is_writer = true;
    end_probe(sender);
    sender.has_work.notify_all();
  }
  co_return encode_lookup_reply(
      {writing_since_.has_value(),
       co_await own_chunks.find_chunks(std::move(request.hashes), kNoDeadline)});
}

Task<std::vector<std::optional<StoredChunk>>> PeerChunkLocator::find_chunks(
    std::vector<Hash> hashes, TimePoint deadline) {
  if (!writing_since_) {
    writing_since_ = runtime_.get_time();
    add_registered_peers();
    runtime_.spawn(watch_registrations());
  }
  if (const TimePoint discovery_end = std::min(deadline, *writing_since_ + kDiscoveryTimeout);
      runtime_.get_time() < discovery_end) {
    co_await probe_ended_.wait_until([this] { return unprobed_count_ == 0; }, discovery_end);
  }

  const TimePoint now = runtime_.get_time();
  const auto lookup = std::make_shared<Lookup>(runtime_, std::move(hashes));
  std::size_t expected_count = 0;
  for (Peer& peer : peers_ | std::views::values) {
    const bool is_overdue = peer.request_sent_at <= now - kReplyTimeout;
    if (!peer.is_writer || peer.address.empty() || is_overdue) continue;
    peer.queue.push_back(lookup);
    peer.has_work.notify_all();
    if (peer.consecutive_slow_count < kMaxSlowCount) ++expected_count;
  }
  co_await lookup->has_reply.wait_until([&] { return lookup->reply_count >= expected_count; },
                                        std::min(deadline, now + kReplyTimeout));
  co_return lookup->candidates;
}

Task<> PeerChunkLocator::watch_registrations() {
  while (true) {
    add_registered_peers();
    co_await pool_.get_state_changed().wait();
  }
}

void PeerChunkLocator::add_registered_peers() {
  for (const Registration& registration : pool_.get_cached_state()->registrations) {
    if (registration.name != member_ &&
        known_namespaces_.insert(registration.namespace_id).second) {
      add_peer(registration.name);
    }
  }
}

PeerChunkLocator::Peer& PeerChunkLocator::add_peer(const std::string& name) {
  const auto [entry, is_new] = peers_.try_emplace(name, runtime_);
  if (is_new) {
    ++unprobed_count_;
    runtime_.spawn(serve_peer(name));
  }
  return entry->second;
}

void PeerChunkLocator::end_probe(Peer& peer) {
  if (std::exchange(peer.is_probed, true)) return;
  if (--unprobed_count_ == 0) probe_ended_.notify_all();
}

Task<> PeerChunkLocator::serve_peer(std::string name) {
  Peer& peer = peers_.at(name);
  Duration retry_delay = kInitialRetryDelay;
  while (!peer.address.empty() || co_await resolve_address(name, peer)) {
    const bool has_answered = !peer.address.empty() && co_await exchange_lookups(peer);
    end_probe(peer);
    if (has_answered && !peer.is_writer) break;
    if (has_answered) {
      retry_delay = kInitialRetryDelay;
      continue;
    }
    runtime_.record_probe("chunk_lookup_peer_unreachable");
    peer.address.clear();
    for (const auto& lookup : std::exchange(peer.queue, {})) lookup->add_reply({});
    co_await peer.has_work.wait(runtime_.get_time() +
                                runtime_.get_random().add_jitter(retry_delay));
    retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
  }
  end_probe(peer);
  peers_.erase(name);
}

/// Returns false if the peer needs no further attempt.
Task<bool> PeerChunkLocator::resolve_address(std::string name, Peer& peer) {
  const Registration* registration = pool_.get_cached_state()->find_registration(name);
  if (registration == nullptr) co_return false;
  const Result<EffectiveHead> current =
      co_await read_head(pool_, registration->namespace_id,
                         {RequestClass::read, runtime_.get_time() + kHeadReadTimeout});
  if (!current || !peer.address.empty()) co_return true;
  channel_.add_holder(current->head);
  if (current->has_live_lease()) peer.address = current->head.holder.address;
  // A writer whose lease has lapsed may remount, and would not introduce itself again.
  co_return !peer.address.empty() || (peer.is_writer && current->head.state != HeadState::retired);
}

/// Sends all queued lookups as one request. For a known writer, it first waits for one.
Task<Status> PeerChunkLocator::exchange_lookups(Peer& peer) {
  co_await peer.has_work.wait_until([&] { return !peer.is_writer || !peer.queue.empty(); });
  const LookupQueue lookups = std::exchange(peer.queue, {});
  ChunkLookupRequest request{.member = member_, .address = address_};
  for (const auto& lookup : lookups) request.hashes.append_range(lookup->hashes);

  peer.request_sent_at = runtime_.get_time();
  const Result<Bytes> encoded_reply = co_await channel_.call_peer(
      peer.address, PeerMethod::find_chunks, encode_lookup_request(request),
      peer.request_sent_at + kRequestTimeout);
  const bool is_slow =
      runtime_.get_time() - std::exchange(peer.request_sent_at, kNoDeadline) > kReplyTimeout;
  peer.consecutive_slow_count = is_slow ? peer.consecutive_slow_count + 1 : 0;
  const Result<ChunkLookupReply> reply = encoded_reply.and_then(
      [&](const Bytes& encoded) { return decode_lookup_reply(encoded, request.hashes.size()); });
  if (!reply) {
    peer.queue.append_range(lookups);
    co_return std::unexpected(reply.error());
  }
  // An introduction may have overtaken the reply, so the flag is never cleared.
  peer.is_writer = peer.is_writer || reply->is_writer;
  std::span<const std::optional<StoredChunk>> candidates = reply->candidates;
  for (const auto& lookup : lookups) {
    lookup->add_reply(candidates.first(lookup->hashes.size()));
    candidates = candidates.subspan(lookup->hashes.size());
  }
  co_return Status();
}

}  // namespace blobpool
