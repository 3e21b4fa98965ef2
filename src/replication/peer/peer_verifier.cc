#include "replication/peer/peer_verifier.h"

#include "base/errors.h"
#include "base/safety_rule.h"
#include "refs/head/head_store.h"

namespace blobpool {
namespace {

constexpr Duration kHeadReadTimeout = 10s;
// A follower on a copy calls the original's address ten times a second.
constexpr Duration kRefusalLifetime = 2s;

}  // namespace

Task<Status> PeerVerifier::verify_peer(PeerIdentity peer, TimePoint deadline) {
  if (peer.instance_id == 0) {
    co_return make_error(ErrorCode::not_mounted, "the peer has not mounted a namespace");
  }
  if (find_holder(peer) != nullptr || !pool_.get_runtime().is_enforced(SafetyRule::verify_peers))
    co_return Status();
  const auto [entry, is_new] = results_.try_emplace(peer, pool_.get_runtime());
  const Future<Status> result = entry->second;
  if (is_new) pool_.get_runtime().spawn(read_holder(peer));
  if (co_await result.wait(deadline)) co_return result.get_value();
  co_return make_error(ErrorCode::storage_unavailable,
                       "the read of the head of namespace_id={} timed out", peer.namespace_id);
}

const Holder* PeerVerifier::find_holder(const PeerIdentity& peer) const {
  const auto holder = holders_.find(peer.namespace_id);
  return holder != holders_.end() && holder->second.instance_id == peer.instance_id
             ? &holder->second
             : nullptr;
}

Task<> PeerVerifier::read_holder(PeerIdentity peer) {
  Runtime& runtime = pool_.get_runtime();
  const Result<EffectiveHead> current = co_await read_head(
      pool_, peer.namespace_id, {.deadline = runtime.get_time() + kHeadReadTimeout});
  if (current) add_holder(current->head);
  if (find_holder(peer) != nullptr) {
    results_.at(peer).set_value({});
  } else {
    runtime.record_probe("peer_refused");
    results_.at(peer).set_value(
        make_error(ErrorCode::storage_unavailable,
                   "instance_id={:016x} is not known to hold namespace_id={}: {}", peer.instance_id,
                   peer.namespace_id,
                   current ? "it has been replaced, or uses another copy of the pool"
                           : current.error().message));
    if (current || !current.error().is_transient()) co_await runtime.sleep_for(kRefusalLifetime);
  }
  results_.erase(peer);
}

}  // namespace blobpool
