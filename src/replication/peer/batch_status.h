#pragma once

#include <memory>

#include "replication/peer/peer_channel.h"

namespace blobpool {

class Namespace;
class RegisterTable;

/// Returns a client that asks other processes over `channel`. With `own_namespace`, this process
/// answers such requests too, also while it has no lease.
std::unique_ptr<BatchStatusClient> make_batch_status_client(Runtime& runtime, PeerChannel& channel,
                                                            const Namespace* own_namespace,
                                                            RegisterTable* own_registers = nullptr);

}  // namespace blobpool
