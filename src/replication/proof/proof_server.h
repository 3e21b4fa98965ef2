#pragma once

#include "refs/namespace.h"
#include "replication/follow/follower.h"
#include "replication/peer/peer_channel.h"

namespace blobpool {

/// Answers other members' requests for this namespace's log and refs. Each answer is a fact about
/// confirmed batches, so it stays true whatever happens to this member afterwards.
void serve_proofs(Runtime& runtime, PeerChannel& channel, Namespace& own_namespace,
                  const Follower& follower);

}  // namespace blobpool
