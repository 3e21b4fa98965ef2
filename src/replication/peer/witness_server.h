#pragma once

#include "replication/peer/peer_channel.h"
#include "replication/peer/register_table.h"

namespace blobpool {

class Namespace;

/// Lets holders and judges use the registers of the process `own_process`, with or without a lease.
/// While the process is a standby, it offers them to the holder.
void serve_registers(Runtime& runtime, PeerChannel& channel, RegisterTable& registers,
                     const Namespace& own_namespace, const Holder& own_process);

}  // namespace blobpool
