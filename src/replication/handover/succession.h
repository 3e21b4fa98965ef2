#pragma once

#include <string>

#include "refs/namespace.h"
#include "replication/peer/peer_channel.h"

// The messages by which a standby becomes the successor of a holder (spec/successor.pml).

namespace blobpool {

/// Makes this process, while it holds the lease, name one standby that offers to succeed it, and
/// request promises from that standby until it stops answering.
void accept_successors(Pool& pool, PeerChannel& channel, Namespace& own_namespace);

/// Makes this process, while it is a standby, offer to succeed the holder, and grant it promises of
/// `takeover_timeout`.
void offer_succession(Runtime& runtime, PeerChannel& channel, Namespace& own_namespace,
                      std::string own_address, Duration takeover_timeout);

}  // namespace blobpool
