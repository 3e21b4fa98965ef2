#pragma once

#include "refs/head/head_store.h"
#include "replication/handover/handover_plan.h"
#include "replication/peer/peer_channel.h"

namespace blobpool {

/// Makes a handover durable, unless it already is, and returns all that the old writer then knows.
/// Read the pool's state first. Fills in `request.old_namespace_id`. After a transient error the
/// handover may be durable.
///
/// | The old writer     | The handover is                        |
/// |--------------------|----------------------------------------|
/// | has a live lease   | committed by its holder                |
/// | has no live lease  | part of the write that fences its head |
/// | has been dropped   | added to the pool's state              |
///
/// With `stopped_head`, whose holder no longer serves, it only fences that version of the head.
Task<Result<std::vector<Handover>>> request_handover(Pool& pool, PeerChannel& channel,
                                                     HandoverRequest request,
                                                     std::optional<EffectiveHead> stopped_head);

}  // namespace blobpool
