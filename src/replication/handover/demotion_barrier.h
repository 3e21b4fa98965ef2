#pragma once

#include "replication/handover/handover_client.h"

namespace blobpool {

/// Waits until the engine of the old writer of `release` refuses changes of the tables. Until then
/// it acknowledges a statement that finds nothing to change in its outdated state.
///
/// Returns without that confirmation if the old writer has no lease, or if it or its engine does
/// not respond, because the tables would otherwise have no writer.
Task<> wait_for_demotion(Pool& pool, PeerChannel& channel, Release release, std::string new_writer);

}  // namespace blobpool
