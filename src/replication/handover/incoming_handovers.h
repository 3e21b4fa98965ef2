#pragma once

#include <string>
#include <vector>

#include "pool/pool.h"
#include "refs/state/handover_set.h"
#include "replication/peer/peer_channel.h"

// Until its new writer publishes it, a handover is only in the old writer's log. The pool's state
// names the logs that may have one, so that a promotion from that new writer finds it.

namespace blobpool {

/// Call it before a handover to `new_writer` is committed to the log of `old_namespace_id`.
Task<Status> record_handover_recipient(Pool& pool, NamespaceId old_namespace_id,
                                       std::string new_writer);

/// Fails transiently while a live member other than `own_name` reports that it is committing a
/// handover to `member`. That may get an earlier term than the published handovers from `member`.
/// It fences a stopped member whose first handover to `member` may be in flight.
Task<Status> check_pending_handovers(Pool& pool, PeerChannel& channel, std::string member,
                                     std::string own_name);

/// Returns the handovers of the pool's cached state, and those of every log that has a handover to
/// `member` which that state lacks. Skips damaged logs, and that of `own_name`.
Task<Result<std::vector<Handover>>> load_incoming_handovers(Pool& pool, std::string member,
                                                            std::string own_name);

}  // namespace blobpool
