#pragma once

#include <functional>
#include <map>
#include <string>

#include "refs/namespace.h"
#include "replication/peer/peer_channel.h"

// The messages by which a standby or a follower becomes the successor of a holder
// (spec/successor.pml).

namespace blobpool {

class WitnessGroup;

struct Successor {
  /// Random, and offered to the holders of one namespace only.
  std::uint64_t instance_id = 0;
  std::string address;
  Duration takeover_timeout{};
};

/// A successor withdraws instead of refusing a promise, which would end the lease of a holder that
/// cannot reach the store.
enum class Candidacy : std::uint8_t { upheld, withdrawn };

/// By Successor::instance_id. Each grants a promise to the holder of an epoch.
using PromiseHandlers =
    std::map<std::uint64_t, std::function<Result<Candidacy>(std::uint64_t epoch)>>;

/// Makes this process, while it holds the lease, name one process that offers to succeed it, and
/// request promises from that process until it withdraws or stops answering.
void accept_successors(Pool& pool, PeerChannel& channel, Namespace& own_namespace,
                       WitnessGroup& witnesses);

/// Answers requests for promises with `handlers`, which must outlive the channel's calls.
void serve_promises(PeerChannel& channel, const PromiseHandlers& handlers);

/// Offers `successor` to the holder of `head`, which has just been read, unless it names one.
Task<> send_offer(Runtime& runtime, PeerChannel& channel, Successor successor, Head head);

/// Makes this process, while it is a standby, offer to succeed the holder, and grant it promises.
void offer_succession(Runtime& runtime, PeerChannel& channel, Namespace& own_namespace,
                      PromiseHandlers& handlers, const Successor& successor);

}  // namespace blobpool
